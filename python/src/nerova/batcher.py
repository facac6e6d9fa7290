"""Automatic batching of single transactions."""

import collections
import dataclasses
import itertools
import os
import threading
from concurrent.futures import Future
from typing import Self

from nerova._codec import EncodedTransactions, decode_message, encode_value
from nerova.client import Client
from nerova.document import Document, format_json, parse_formatted_json
from nerova.errors import StatusCode, StatusError
from nerova.messages import CustodyOperation, GovernanceOperation, Result, Transaction

_MAX_BATCH_LENGTH = 1000
_MAX_BATCH_BYTES = 1 << 20
_MAX_QUEUE_LENGTH = 20_000
_MAX_QUEUE_BYTES = 32 << 20
# A node refuses a value with more levels of nesting.
_MAX_VALUE_DEPTH = 9900
_NO_NAMES: frozenset[str] = frozenset()
# One transaction can cause these refusals of a whole request.
_TRANSACTION_ERROR_CODES = {StatusCode.INVALID_ARGUMENT, StatusCode.PERMISSION_DENIED, StatusCode.UNIMPLEMENTED}


@dataclasses.dataclass(slots=True)
class _QueuedTransaction:
    text: bytes
    # The readers or the contract that a node may not know.
    names: frozenset[str]
    may_be_too_deep: bool
    is_disclosure: bool
    may_add_reader: bool
    future: Future[Result] = dataclasses.field(default_factory=Future)


class Batcher:
    """Sends the transactions that arrive during one request together in the next. It is thread-safe.

    Private and shared transactions have separate queues, so a stalled handoff never delays a private write. Each
    queue commits in order, except that a batch with a PendingError may commit after later ones.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._is_closed = False
        # The private and the shared queue by process id. A forked process has no thread for those that it inherits.
        self._queues = {os.getpid(): (_SubmitQueue(client), _SubmitQueue(client))}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def enqueue(self, transaction: Transaction) -> Future[Result]:
        """Queue a copy of transaction, blocking while its queue is full. The future raises as Client.submit does."""
        fields = encode_value(transaction)
        text = format_json(fields).encode()
        may_be_too_deep = len(text) > _MAX_VALUE_DEPTH and text.count(b"[") + text.count(b"{") > _MAX_VALUE_DEPTH
        queue, shared_queue = self._get_queues()
        names = _NO_NAMES
        if _is_shared(transaction, fields):
            queue = shared_queue
            names = frozenset(f"reader {name}" for values in fields.values() for name in values.get("readers") or ())
            if any(name.endswith("_operator") or values.get("hold_site") for name, values in fields.items()):
                names |= {"rule version 6"}  # An earlier one refuses the whole request.
        if transaction.call is not None:
            names = frozenset([f"contract {transaction.call.contract}"])
        is_disclosure = transaction.disclose is not None
        queued = _QueuedTransaction(text, names, may_be_too_deep, is_disclosure, _may_add_reader(fields))
        queue.append(queued)
        return queued.future

    def close(self) -> None:
        """Wait until every future is done. Transactions that are queued when the process exits are not sent."""
        self._is_closed = True
        for queue in self._queues.get(os.getpid(), ()):
            queue.close()

    def _get_queues(self) -> tuple["_SubmitQueue", "_SubmitQueue"]:
        process_id = os.getpid()
        if process_id not in self._queues:
            created = (_SubmitQueue(self._client), _SubmitQueue(self._client))
            if self._queues.setdefault(process_id, created) is not created or self._is_closed:
                for queue in created:
                    queue.close()
        return self._queues[process_id]


def _may_add_reader(fields: dict[str, Document]) -> bool:
    """Report whether fields are those of a correction that names readers or is public."""
    correction = fields.get("correct", {})
    return bool(correction.get("readers")) or str(correction.get("visibility")).lower() == "public"


def _is_shared(transaction: Transaction, fields: dict[str, Document]) -> bool:
    if transaction.call is not None:
        return transaction.call.shared
    return isinstance(getattr(transaction, next(iter(fields), "call")), CustodyOperation | GovernanceOperation)


def _decode_transactions(texts: list[bytes]) -> list[Transaction]:
    return [decode_message(Transaction, parse_formatted_json(text)) for text in texts]


class _SubmitQueue:
    """A bounded queue whose thread has one request in flight."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._lock = threading.RLock()
        self._condition = threading.Condition(self._lock)
        self._queue: collections.deque[_QueuedTransaction] = collections.deque()
        self._byte_count = 0
        # The names of the requests that have run.
        self._accepted_names: set[str] = set()
        self._is_closed = False
        self._thread = threading.Thread(target=self._submit_until_closed, name="nerova-batcher", daemon=True)
        self._thread.start()

    def append(self, queued: _QueuedTransaction) -> None:
        with self._lock:
            while len(self._queue) >= _MAX_QUEUE_LENGTH or self._byte_count >= _MAX_QUEUE_BYTES:
                self._condition.wait()
            if self._is_closed:
                raise StatusError(StatusCode.FAILED_PRECONDITION, "the batcher is closed")
            self._queue.append(queued)
            self._byte_count += len(queued.text)
            if len(self._queue) == 1:  # The thread waits only for an empty queue.
                self._condition.notify_all()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
        self._thread.join()

    def _take_batch(self) -> list[_QueuedTransaction]:
        """Wait for the next batch, which is empty once the queue is closed and drained."""
        batch: list[_QueuedTransaction] = []
        byte_count = 0
        with self._condition:
            self._condition.wait_for(lambda: self._queue or self._is_closed)
            while self._queue and len(batch) < _MAX_BATCH_LENGTH and byte_count < _MAX_BATCH_BYTES:
                if batch and not self._can_share_batch(batch[0], self._queue[0]):
                    break
                batch.append(self._queue.popleft())
                byte_count += len(batch[-1].text)
            self._byte_count -= byte_count
            self._condition.notify_all()
        return batch

    def _can_share_batch(self, first: _QueuedTransaction, second: _QueuedTransaction) -> bool:
        """Keep a transaction with an unknown reader, an unknown contract or too deep a value apart from the others.

        Its refusal does not prove that an unanswered attempt was refused too, so after a failover the batch could not
        be divided. Even in a pending request, a node also refuses a disclosure that follows a correction of its event,
        and a correction that adds a reader.
        """
        if first.is_disclosure != second.is_disclosure or first.may_add_reader or second.may_add_reader:
            return False
        has_same_new_names = first.names is second.names or first.names ^ second.names <= self._accepted_names
        return has_same_new_names and not first.may_be_too_deep and not second.may_be_too_deep

    def _submit_until_closed(self) -> None:
        while batch := self._take_batch():
            if uncancelled := [queued for queued in batch if queued.future.set_running_or_notify_cancel()]:
                self._submit_batch(uncancelled)

    def _submit_batch(self, batch: list[_QueuedTransaction]) -> None:
        texts = [queued.text for queued in batch]
        try:
            encoded = EncodedTransactions(texts, lambda: _decode_transactions(texts))
            response = self._client._submit_new_request(encoded, is_batch=len(batch) > 1)
        except Exception as error:
            if len(batch) > 1 and isinstance(error, StatusError) and error.code in _TRANSACTION_ERROR_CODES:
                # The request wrote nothing, so its halves can run under new ids until the cause fails alone.
                self._submit_batch(batch[: len(batch) // 2])
                self._submit_batch(batch[len(batch) // 2 :])
                return
            self._fail_batch(batch, error)
            return
        self._accepted_names.update(*(queued.names for queued in batch))
        for queued, result in zip(batch, response.results, strict=True):
            queued.future.set_result(result)

    def _fail_batch(self, batch: list[_QueuedTransaction], error: Exception) -> None:
        """Fail the transactions that error names, or all if it names none, and submit the others in order.

        UNAVAILABLE names those that need the archive. They are repeated apart from the others until one of them fails.
        """
        invalid_transactions = error.invalid_transactions if isinstance(error, StatusError) else ()
        named_indexes = {invalid.index for invalid in invalid_transactions} or set(range(len(batch)))
        is_unavailable = isinstance(error, StatusError) and error.code == StatusCode.UNAVAILABLE
        is_repeated = is_unavailable and len(named_indexes) < len(batch)
        remainder: list[_QueuedTransaction] = []
        for is_named, indexes in itertools.groupby(range(len(batch)), named_indexes.__contains__):
            part = [batch[index] for index in indexes]
            if is_repeated:
                self._submit_batch(part)
                is_repeated = not is_named or not any(queued.future.exception() for queued in part)
            elif is_named:
                for queued in part:
                    queued.future.set_exception(error)
            else:
                remainder += part
        if remainder:
            self._submit_batch(remainder)
