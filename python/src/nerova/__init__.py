"""The client of the Nerova freight ledger. The package nerova.receipt verifies receipts offline."""

from nerova.batcher import Batcher
from nerova.client import Client
from nerova.errors import NerovaError, NotFoundError, PendingError, ProfileError, StatusCode, StatusError
from nerova.feed import Feed
from nerova.messages import CustodyOperation, Delete, ImportRequest, Increment, Put, Transaction, Update
from nerova.profile import Profile, load_profile
from nerova.request_id import create_request_id

__all__ = [
    "Batcher",
    "Client",
    "CustodyOperation",
    "Delete",
    "Feed",
    "ImportRequest",
    "Increment",
    "NerovaError",
    "NotFoundError",
    "PendingError",
    "Profile",
    "ProfileError",
    "Put",
    "StatusCode",
    "StatusError",
    "Transaction",
    "Update",
    "create_request_id",
    "load_profile",
]
