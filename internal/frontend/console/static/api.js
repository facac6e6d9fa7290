// Calls to the REST API. Every failure becomes a RequestError whose message is written for the user.

const TOKEN_KEY = "nerova-token";
const REQUEST_TIMEOUT_MS = 10_000;
// Limits the requests for one list, because the node can examine 200,000 containers for an empty page.
const MIN_ITEMS_PER_PAGE = 10;
const MAX_PAGE_SIZE = 1000;

/** @type {Record<number, string>} */
const FAILURE_SUMMARIES = {
  400: "The node cannot use this input",
  401: "The token was not accepted",
  403: "This token does not allow that",
  404: "Nothing was found",
  429: "The node is busy",
  503: "The node cannot answer that at present",
  504: "The node does not have this part of the ledger yet",
};

export class RequestError extends Error {
  /**
   * @param {string} message
   * @param {number} statusCode The HTTP status, or 0 if there was no response.
   */
  constructor(message, statusCode) {
    super(message);
    this.statusCode = statusCode;
  }
}

/**
 * @param {unknown} error
 * @param {number[]} statusCodes
 */
export function hasStatusCode(error, ...statusCodes) {
  return error instanceof RequestError && statusCodes.includes(error.statusCode);
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof RequestError) {
    return error.message;
  }
  console.error(error);
  return "The console cannot display the node's answer. Reload the page.";
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * Stores the token in text, without the quotes, invisible characters or profile key that were pasted with it.
 * @param {string} text
 */
export function storeToken(text) {
  const token = text.replace(/[\p{Quotation_Mark}\p{Cf}`]/gu, "").trim().replace(/^(token\s*=|bearer\s)\s*/i, "");
  if (!/^[!-~]+$/.test(token)) {
    throw new RequestError("That is not a token. A token starts with nrv_ and has no spaces or accents.", 401);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * @param {number} statusCode
 * @param {string} body
 */
function createResponseError(statusCode, body) {
  const summary = FAILURE_SUMMARIES[statusCode] ?? `The request failed with HTTP status ${statusCode}`;
  try {
    const { message } = /** @type {{message?: string}} */ (parseJson(body));
    return new RequestError(message ? `${summary}: ${message}.` : `${summary}.`, statusCode);
  } catch {
    // A proxy's error page is not JSON.
    return new RequestError(`${summary}.`, statusCode);
  }
}

/**
 * @param {string} text
 * @returns {unknown}
 */
export function parseJson(text) {
  return JSON.parse(text);
}

/**
 * Returns the response body of GET /v1/path. It throws the reason of signal once that is aborted.
 * @param {AbortSignal} signal
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export async function fetchText(signal, path, parameters = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const timeoutSignal = AbortSignal.timeout(timeoutMs);
  let response;
  let body;
  try {
    response = await fetch(`../v1/${path}?${new URLSearchParams(parameters).toString()}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}` },
      signal: AbortSignal.any([signal, timeoutSignal]),
    });
    body = await response.text();
  } catch {
    signal.throwIfAborted();
    const cause = timeoutSignal.aborted ? `did not answer within ${timeoutMs / 1000} seconds` : "cannot be reached";
    throw new RequestError(`The node ${cause}. Check your connection, or open the console of another node.`, 0);
  }
  signal.throwIfAborted();
  if (!response.ok) {
    throw createResponseError(response.status, body);
  }
  return body;
}

/**
 * @param {AbortSignal} signal
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export async function fetchJson(signal, path, parameters = {}) {
  return parseJson(await fetchText(signal, path, parameters));
}

/**
 * Reads a list from its start until it has itemCount items. No page token is kept, because tokens expire.
 * @template Item
 * @param {AbortSignal} signal
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {number} itemCount
 * @param {(page: ListPage) => Item[] | undefined} getItems
 */
export async function fetchList(signal, path, parameters, itemCount, getItems) {
  /** @type {Item[]} */
  const items = [];
  /** @type {ListPage} */
  let lastPage = {};
  for (let pageCount = 0; pageCount < itemCount / MIN_ITEMS_PER_PAGE && items.length < itemCount; pageCount++) {
    const pageSize = Math.min(itemCount - items.length, MAX_PAGE_SIZE);
    const paging = { page_size: String(pageSize), page_token: lastPage.next_page_token ?? "" };
    lastPage = /** @type {ListPage} */ (await fetchJson(signal, path, { ...parameters, ...paging }));
    items.push(...getItems(lastPage) ?? []);
    if (!lastPage.next_page_token) {
      break;
    }
  }
  return { items, lastPage };
}
