"""Automatic batching of single transactions."""

import collections
import copy
import dataclasses
import os
import threading
from concurrent.futures import Future
from typing import Self

from nerova._codec import encode_value
from nerova.client import Client
from nerova.document import format_json
from nerova.errors import StatusCode, StatusError
from nerova.messages import CustodyOperation, GovernanceOperation, Result, Transaction
from nerova.request_id import create_request_id

_MAX_BATCH_LENGTH = 1000
_MAX_BATCH_BYTES = 1 << 20
_MAX_QUEUE_LENGTH = 20_000
_MAX_QUEUE_BYTES = 32 << 20
# One transaction can cause these refusals of a whole request.
_TRANSACTION_ERROR_CODES = {StatusCode.INVALID_ARGUMENT, StatusCode.PERMISSION_DENIED, StatusCode.UNIMPLEMENTED}


@dataclasses.dataclass(frozen=True)
class _QueuedTransaction:
    transaction: Transaction
    byte_count: int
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
        encoded = format_json(encode_value(transaction)).encode()
        queued = _QueuedTransaction(copy.deepcopy(transaction), len(encoded))
        private_queue, shared_queue = self._get_queues()
        queue = shared_queue if _is_shared(transaction) else private_queue
        queue.append(queued)
        return queued.future

    def close(self) -> None:
        """Wait until every future is done. Transactions that are queued when the process exits are not sent."""
        self._is_closed = True
        for queue in self._queues.get(os.getpid(), ()):
            queue.close()

    def _get_queues(self) -> tuple["_SubmitQueue", "_SubmitQueue"]:
        if os.getpid() not in self._queues:
            created = (_SubmitQueue(self._client), _SubmitQueue(self._client))
            if self._queues.setdefault(os.getpid(), created) is not created or self._is_closed:
                for queue in created:
                    queue.close()
        return self._queues[os.getpid()]


def _is_shared(transaction: Transaction) -> bool:
    if transaction.call is not None:
        return transaction.call.shared
    operations = (getattr(transaction, field.name) for field in dataclasses.fields(transaction))
    return any(isinstance(operation, CustodyOperation | GovernanceOperation) for operation in operations)


class _SubmitQueue:
    """A bounded queue whose thread has one request in flight."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._condition = threading.Condition()
        self._queue: collections.deque[_QueuedTransaction] = collections.deque()
        self._byte_count = 0
        self._is_closed = False
        self._thread = threading.Thread(target=self._submit_until_closed, name="nerova-batcher", daemon=True)
        self._thread.start()

    def append(self, queued: _QueuedTransaction) -> None:
        with self._condition:
            self._condition.wait_for(
                lambda: len(self._queue) < _MAX_QUEUE_LENGTH and self._byte_count < _MAX_QUEUE_BYTES
            )
            if self._is_closed:
                raise StatusError(StatusCode.FAILED_PRECONDITION, "the batcher is closed")
            self._queue.append(queued)
            self._byte_count += queued.byte_count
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
                batch.append(self._queue.popleft())
                byte_count += batch[-1].byte_count
            self._byte_count -= byte_count
            self._condition.notify_all()
        return batch

    def _submit_until_closed(self) -> None:
        while batch := self._take_batch():
            if uncancelled := [queued for queued in batch if queued.future.set_running_or_notify_cancel()]:
                self._submit_batch(uncancelled)

    def _submit_batch(self, batch: list[_QueuedTransaction]) -> None:
        try:
            # Only a single transaction seeks a node of a later version, since a silent one would leave it pending.
            response = self._client._submit_request(
                [queued.transaction for queued in batch], create_request_id(), seeks_later_version=len(batch) == 1
            )
        except Exception as error:
            if len(batch) > 1 and isinstance(error, StatusError) and error.code in _TRANSACTION_ERROR_CODES:
                # The request wrote nothing, so its halves can run under new ids until the cause fails alone.
                self._submit_batch(batch[: len(batch) // 2])
                self._submit_batch(batch[len(batch) // 2 :])
                return
            for queued in batch:
                queued.future.set_exception(error)
            return
        for queued, result in zip(batch, response.results, strict=True):
            queued.future.set_result(result)
