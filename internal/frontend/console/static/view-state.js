// What the browser's history keeps of a page, so that it has the same length, focus and scroll position after Back.

/**
 * @typedef {object} ViewState
 * @property {Record<string, number>} [itemCounts] By the ids of the lists.
 * @property {boolean} [showsExcessRemarks]
 * @property {number} [viewportOffset] Of the content's top. Unlike scrollY, it does not depend on a banner above it.
 * @property {string} [focusSelector]
 */

export function getViewState() {
  return /** @type {ViewState | null} */ (/** @type {unknown} */ (history.state)) ?? {};
}

/** @param {ViewState} changes */
export function updateViewState(changes) {
  history.replaceState({ ...getViewState(), ...changes }, "");
}

/**
 * @param {string} listId
 * @param {number} itemCount
 */
export function storeItemCount(listId, itemCount) {
  updateViewState({ itemCounts: { ...getViewState().itemCounts, [listId]: itemCount } });
}

/** @param {HTMLAnchorElement} link */
function getLinkSelector(link) {
  const scope = /** @type {HTMLElement} */ (link.closest("[id], [data-position]"));
  const scopeSelector = scope.id ? `#${scope.id}` : `[data-position="${CSS.escape(scope.dataset.position ?? "")}"]`;
  return `${scopeSelector} a[href="${CSS.escape(link.hash)}"]`;
}

/**
 * Stores the scroll position of content, and the link by which the user leaves it, until signal is aborted.
 * @param {AbortSignal} signal
 * @param {HTMLElement} content
 * @returns {() => void} A function to call once content is loaded. Its first call restores the stored position.
 */
export function trackViewPosition(signal, content) {
  const { viewportOffset, focusSelector } = getViewState();
  const getViewportOffset = () => content.getBoundingClientRect().top;
  const pageUrl = location.href;
  let isLoaded = false;
  content.addEventListener("click", ({ target }) => {
    const link = /** @type {Element} */ (target).closest("a");
    if (link) {
      updateViewState({ viewportOffset: getViewportOffset(), focusSelector: getLinkSelector(link) });
    }
  }, { signal });
  addEventListener("scrollend", () => {
    if (isLoaded && location.href === pageUrl) {
      updateViewState({ viewportOffset: getViewportOffset() });
    }
  }, { signal });
  return () => {
    if (!isLoaded && !signal.aborted && viewportOffset !== undefined) {
      const link = /** @type {HTMLElement | null} */ (content.querySelector(focusSelector ?? ":focus"));
      link?.focus({ preventScroll: true });
      scrollBy(0, getViewportOffset() - viewportOffset);
    }
    isLoaded = true;
  };
}

/**
 * Moves the focus from the button that has extended list to the first new item. Without one it stays on the button, or
 * goes to list if the button is about to be hidden.
 * @param {HTMLElement} list
 * @param {number} firstNewIndex
 * @param {HTMLElement} button
 * @param {boolean} hasMoreItems
 */
export function focusFirstNewItem(list, firstNewIndex, button, hasMoreItems) {
  if (document.activeElement === button) {
    (list.children[firstNewIndex]?.querySelector("a") ?? (hasMoreItems ? button : list)).focus();
  }
}
