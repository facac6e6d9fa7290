"""The client of one company's nodes."""

import math
import os
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from time import sleep
from typing import Any, Literal, Protocol, Self, TypedDict, TypeGuard, TypeVar, Unpack
from urllib.parse import quote

from nerova import messages
from nerova._codec import EncodedTransactions, Message, decode_message, encode_value, format_message
from nerova._transport import Attempt, Transport, UnknownOutcomeError, format_target, is_connection_failure
from nerova.document import format_json, parse_json
from nerova.errors import NerovaError, PendingError, StatusCode, StatusError
from nerova.feed import Feed
from nerova.profile import Profile, ProfileSource
from nerova.request_id import AtomicRequestID, create_request_id, is_dated_id

View = Literal["ledger", "shared", "private", "events"]

# The node answers PENDING after this part of an attempt's timeout.
_NODE_WAIT_FRACTION = 2 / 3
_MAX_NODE_WAIT_MS = 60_000
_PAGE_SIZE = 1000
# A long poll ends before the timeout of its attempt.
_LONG_POLL_MS = 800
_POLL_DELAY_SECONDS = 0.02


class Consistency(TypedDict, total=False):
    """What a read must include, beyond everything that this client has written or read."""

    # A known entry, such as another company's handoff.
    minimum_position: str
    # Every write that any node of the company has acknowledged.
    linearizable: bool


class ContainerFilter(Consistency, total=False):
    """The filters of a list of containers, which combine."""

    holder: str
    offered_to: str
    assigned_to: str
    requested: bool
    on_hold: bool
    owner: str
    state: Literal["in-yard", "departed", "on-vessel"]
    location: str
    facility: str
    vessel: str
    voyage: str
    # Each is a timedelta, or a text such as "5d".
    held_longer_than: timedelta | str
    in_yard_longer_than: timedelta | str


class _Page(Protocol):
    @property
    def next_page_token(self) -> str: ...


Page = TypeVar("Page", bound=_Page)


def _quote_segment(text: str) -> str:
    if not text:
        raise ValueError("a key, container, position or request id is empty")
    return quote(text, safe="")


def _check_subject(field_name: str, actual: str, expected: str) -> None:
    """Fail an attempt that received the response to another request."""
    if actual != expected:
        raise UnknownOutcomeError(f"the response has {field_name} {actual!r}, expected {expected!r}")


def _is_refused_everywhere(error: StatusError) -> bool:
    """Report whether error comes from a check that every node makes without reading any state."""
    return error.code == StatusCode.INVALID_ARGUMENT and bool(error.invalid_transactions)


def _is_state_refusal(error: BaseException | None, *, includes_denial: bool) -> TypeGuard[StatusError]:
    """Report whether error can come from a check that an earlier attempt has passed, in another state.

    includes_denial adds the denial of named transactions, which depends on the node's tokens file.
    """
    if not isinstance(error, StatusError):
        return False
    if error.invalid_transactions:
        return includes_denial and error.code == StatusCode.PERMISSION_DENIED
    return error.code == StatusCode.INVALID_ARGUMENT


class Client:
    """A thread-safe client. Each call retries on the company's other nodes for up to timeout_seconds."""

    def __init__(self, profile: Profile | str | os.PathLike[str], *, timeout_seconds: float = 30.0) -> None:
        if not 0 < timeout_seconds < math.inf:
            raise ValueError(f"timeout_seconds is {timeout_seconds}, expected a positive finite number")
        self._min_id_time_ms = 0
        source = ProfileSource(profile)
        self.profile = source.profile
        self._transport = Transport(source, timeout_seconds)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def submit(
        self, *transactions: messages.Transaction, request_id: str = "", atomic: bool = False
    ) -> messages.SubmitResponse:
        """Run transactions in order as one request, at most once, and return its final outcome.

        A rejection is an outcome, so check the status. PendingError means that the request may still commit, and
        StatusError that this call wrote nothing. To survive a crash of the caller, store a request_id from
        create_request_id first. With atomic, custody operations commit together or not at all: each obstacle has its
        own code, and the other results have "atomic_aborted".

        An earlier call may have used request_id, so a refusal that depends on the ledger's state or on the credential
        is made final before it is raised. Those transactions then need a new id.
        """
        is_atomic = atomic or isinstance(request_id, AtomicRequestID)
        encoded = EncodedTransactions(list(map(format_message, transactions)), lambda: transactions, is_atomic)
        if not request_id:
            return self._submit_new_request(encoded, is_batch=False)
        deadline = self._transport.compute_deadline()
        return self._submit_request(encoded, str(request_id), deadline, is_batch=False, has_caller_id=True)

    def _submit_new_request(self, encoded: EncodedTransactions, *, is_batch: bool) -> messages.SubmitResponse:
        """Submit under a new id, which is dated later if the company refuses the date of the local clock."""
        deadline = self._transport.compute_deadline()
        try:
            return self._submit_request(encoded, create_request_id(self._min_id_time_ms), deadline, is_batch=is_batch)
        except StatusError as error:
            if not error.min_request_id_time_ms:
                raise
            self._min_id_time_ms = error.min_request_id_time_ms
        return self._submit_request(encoded, create_request_id(self._min_id_time_ms), deadline, is_batch=is_batch)

    def _submit_request(
        self,
        encoded: EncodedTransactions,
        request_id: str,
        deadline: float,
        *,
        is_batch: bool,
        has_caller_id: bool = False,
        is_final: bool = False,
    ) -> messages.SubmitResponse:
        """Submit transactions. is_batch means that they have several callers and one scope, and can be divided."""
        request = messages.SubmitRequest(request_id=request_id, final_refusal=is_final, atomic=encoded.is_atomic)
        fields = encode_value(request)
        pending_id = AtomicRequestID(request_id) if encoded.is_atomic else request_id
        is_admitted = False
        # Requests that start with the same operation have a similar latency.
        operation_prefix = b"".join(encoded.texts[:1]).partition(b":")[0]

        def run_attempt(attempt: Attempt) -> messages.SubmitResponse:
            nonlocal is_admitted
            timeout_ms = min(math.ceil(1000 * attempt.timeout_seconds * _NODE_WAIT_FRACTION), _MAX_NODE_WAIT_MS)
            header = format_json({**fields, "timeout_ms": timeout_ms}).encode()
            body = b'%s,"transactions":[%s]}' % (header[:-1], b",".join(encoded.texts))
            data = self._transport.send_repeatable_request(attempt, operation_prefix, "/v1/submit", body).data
            response = decode_message(messages.SubmitResponse, parse_json(data))
            _check_subject("request_id", response.request_id, request_id)
            if response.status == "PENDING":
                is_admitted = True
                raise UnknownOutcomeError(response.reason)
            return response

        try:
            # A batch seeks no node of a later version, since a silent one would leave all of it pending.
            return self._transport.run_with_failover(
                run_attempt,
                seeks_later_version=not is_batch,
                batch_length=len(encoded.texts) if is_batch and not is_final else 0,
                deadline=deadline,
            )
        except UnknownOutcomeError as error:
            refusal = error.__cause__
            if not (is_admitted or is_final) and isinstance(refusal, StatusError) and _is_refused_everywhere(refusal):
                raise refusal from None
            if _is_state_refusal(refusal, includes_denial=not is_admitted):
                if is_final:
                    raise refusal from None
                return self._submit_request(encoded, request_id, deadline, is_batch=is_batch, is_final=True)
            raise PendingError(pending_id, str(error), encoded.list_messages()) from error
        except StatusError as error:
            if is_final and not _is_state_refusal(error, includes_denial=not is_admitted):
                raise PendingError(pending_id, str(error), encoded.list_messages()) from error
            # A node makes a denial final only for a UUIDv7.
            if has_caller_id and _is_state_refusal(error, includes_denial=is_dated_id(request_id)):
                return self._submit_request(encoded, request_id, deadline, is_batch=is_batch, is_final=True)
            raise

    def import_file(self, request: messages.ImportRequest) -> messages.ImportResponse:
        """Import a CSV or EDIFACT file. After any failure, the same file can safely be sent again.

        A call with resolve stores its decision once, however often it fails over. A further call is a new decision.
        """
        target = format_target("import", {**encode_value(request), "file": None})
        decision_id = create_request_id() if request.resolve else ""

        def run_attempt(attempt: Attempt) -> messages.ImportResponse:
            try:
                response = self._transport.send_long_request(attempt, target, request.file, decision_id=decision_id)
            except StatusError as error:
                # A node of an earlier version also answers so if it stops after some rows have committed.
                if error.code == StatusCode.UNAVAILABLE and not is_connection_failure(error):
                    raise UnknownOutcomeError(str(error)) from error
                raise
            result = decode_message(messages.ImportResponse, parse_json(response.data))
            if "retry-after" in response.headers:
                raise UnknownOutcomeError(result.stop_reason)
            return result

        try:
            return self._transport.run_with_failover(run_attempt, attempt_seconds=math.inf)
        except UnknownOutcomeError as error:
            raise NerovaError(f"the import may be incomplete, so send it again: {error}") from error

    def get_request(self, request_id: str, **consistency: Unpack[Consistency]) -> messages.SubmitResponse:
        """Return the outcome of an earlier request. Neither PENDING nor NotFoundError is final."""
        return self._read_subject(messages.SubmitResponse, "requests", "request_id", request_id, consistency)

    def get_record(self, key: str, **consistency: Unpack[Consistency]) -> messages.Record:
        return self._read_subject(messages.Record, "records", "key", key, consistency)

    def list_records(self, prefix: str = "", **consistency: Unpack[Consistency]) -> Iterator[messages.Record]:
        for page in self.list_record_pages(prefix, **consistency):
            yield from page.records

    def list_record_pages(
        self, prefix: str = "", **consistency: Unpack[Consistency]
    ) -> Iterator[messages.ListRecordsResponse]:
        """Yield at least one page. All have the same position, after which watch_record_changes continues."""
        return self._read_pages(messages.ListRecordsResponse, "records", prefix=prefix, **consistency)

    def list_record_versions(
        self, key: str, *, at: str = "", **consistency: Unpack[Consistency]
    ) -> Iterator[messages.Record]:
        """Yield the versions of key with its deletions, newest first, starting at the private position at."""
        path = f"record-versions/{_quote_segment(key)}"
        for page in self._read_pages(messages.ListRecordVersionsResponse, path, at=at, **consistency):
            yield from page.versions

    def watch_record_changes(
        self, prefix: str = "", *, after: str = ""
    ) -> Iterator[messages.ListRecordChangesResponse]:
        """Endlessly yield the pages of changes under prefix that follow the private position after.

        A page can be empty. Store its cursor, because the changes of one transaction share a position.
        """
        while True:
            page = self._read_message(
                messages.ListRecordChangesResponse,
                "record-changes",
                prefix=prefix,
                after=after,
                wait_ms=_LONG_POLL_MS,
                page_size=_PAGE_SIZE,
            )
            if page.cursor != after:
                after = page.cursor
                yield page
            if page.at_end:
                sleep(_POLL_DELAY_SECONDS)

    def get_container(self, container: str, **consistency: Unpack[Consistency]) -> messages.Container:
        target = format_target(f"containers/{_quote_segment(container)}", consistency)
        response = self._transport.read_with_failover(
            lambda attempt: self._transport.send_repeatable_request(attempt, "containers", target)
        )
        return decode_message(messages.Container, parse_json(response.data))

    def get_holder(
        self, container: str, time: datetime, *, by_commit_time: bool = False, **consistency: Unpack[Consistency]
    ) -> messages.Holder:
        """Return who had container at the event time, or with by_commit_time, what the ledger said at that time."""
        path = f"containers/{_quote_segment(container)}/holder"
        return self._read_message(messages.Holder, path, time=time, by_commit_time=by_commit_time, **consistency)

    def list_history(
        self, container: str, *, excess_remarks: bool = False, **consistency: Unpack[Consistency]
    ) -> Iterator[messages.Entry]:
        """Yield the committed entries of container, newest first."""
        path = f"containers/{_quote_segment(container)}/history"
        for page in self._read_pages(messages.GetHistoryResponse, path, excess_remarks=excess_remarks, **consistency):
            yield from page.entries

    def list_containers(self, **filters: Unpack[ContainerFilter]) -> Iterator[messages.Container]:
        for page in self.list_container_pages(**filters):
            yield from page.containers

    def list_container_pages(self, **filters: Unpack[ContainerFilter]) -> Iterator[messages.ListContainersResponse]:
        """Yield the pages of list_containers, which also have its position and an unreadable_count."""
        parameters: dict[str, Any] = {
            name: f"{value // timedelta(milliseconds=1)}ms" if isinstance(value, timedelta) else value
            for name, value in filters.items()
        }
        return self._read_pages(messages.ListContainersResponse, "containers", **parameters)

    def list_corrections(self, company: str = "", **consistency: Unpack[Consistency]) -> Iterator[messages.Correction]:
        for page in self._read_pages(messages.ListCorrectionsResponse, "corrections", company=company, **consistency):
            yield from page.corrections

    def get_agreements(self, company: str = "", **consistency: Unpack[Consistency]) -> messages.ListAgreementsResponse:
        return self._read_message(messages.ListAgreementsResponse, "agreements", company=company, **consistency)

    def get_configuration(self, **consistency: Unpack[Consistency]) -> messages.Configuration:
        return self._read_message(messages.Configuration, "configuration", **consistency)

    def list_evidence(self, **consistency: Unpack[Consistency]) -> Iterator[messages.Evidence]:
        yield from self._read_message(messages.ListEvidenceResponse, "evidence", **consistency).evidence

    def get_state(self, contract: str, key: bytes, **consistency: Unpack[Consistency]) -> messages.StateRow:
        return self._read_message(messages.StateRow, f"state/{_quote_segment(contract)}", key=key, **consistency)

    def get_entry(self, position: str, **consistency: Unpack[Consistency]) -> messages.Entry:
        return self._read_message(messages.Entry, f"entries/{_quote_segment(position)}", **consistency)

    def get_status(self) -> messages.NodeStatus:
        return self._read_message(messages.NodeStatus, "status")

    def get_receipt(
        self,
        *,
        position: str = "",
        container: str = "",
        disclose: Sequence[str] = (),
        **consistency: Unpack[Consistency],
    ) -> bytes:
        """Return the receipt of the entry at position, or of the history of container.

        disclose lists the positions whose encrypted details the receipt reveals, or is ["all"] or ["current"].
        Details that were since cleared, replaced or withdrawn need the further element "superseded".
        """
        return self._read_body("receipt", position=position, container=container, disclose=disclose, **consistency)

    def watch_entries(
        self,
        *,
        view: View = "ledger",
        after: str = "",
        transactions_only: bool = False,
        action: str | Sequence[str] = (),
        container: str = "",
        party: str = "",
        owner: str = "",
    ) -> Feed:
        """Return the feed of the entries of view that follow the position after.

        An empty after starts at the first entry, and "now" after the last. In the view "events", each entry has a
        change, and action, container, party and owner filter them.
        """
        selection = {"view": view, "action": action, "container": container, "party": party, "owner": owner}
        if after == "now":
            after = self._read_message(messages.EntryPage, "entries", after=after, **selection).cursor
        return Feed(self._transport, after, {**selection, "transactions_only": transactions_only})

    def _read_body(self, path: str, /, **parameters: object) -> bytes:
        target = format_target(path, parameters)
        return self._transport.read_with_failover(lambda attempt: self._transport.send_request(attempt, target)).data

    def _read_message(self, message_type: type[Message], path: str, /, **parameters: object) -> Message:
        return decode_message(message_type, parse_json(self._read_body(path, **parameters)))

    def _read_subject(
        self, message_type: type[Message], collection: str, field_name: str, subject: str, consistency: Consistency
    ) -> Message:
        """Return the message of collection whose field_name is subject."""
        target = format_target(f"{collection}/{_quote_segment(subject)}", consistency)

        def run_attempt(attempt: Attempt) -> Message:
            response = self._transport.send_repeatable_request(attempt, collection, target)
            message = decode_message(message_type, parse_json(response.data))
            _check_subject(field_name, getattr(message, field_name), subject)
            return message

        return self._transport.read_with_failover(run_attempt)

    def _read_pages(self, page_type: type[Page], path: str, /, **parameters: object) -> Iterator[Page]:
        page_token = ""
        while True:
            page = self._read_message(page_type, path, page_size=_PAGE_SIZE, page_token=page_token, **parameters)
            yield page
            page_token = page.next_page_token
            if not page_token:
                return
