"""One shard's recipients: loaded from the sender's own file, then kept equal to the catalog's."""

import asyncio
import contextlib
import itertools
import logging
import math
import sqlite3
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec

from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.outputs.errors import describe_error, get_error_status
from quakemesh.gateway.push.assignment import RangeRoles
from quakemesh.gateway.push.recipients import Progress, Recipient
from quakemesh.gateway.push.shard_file import ShardFile
from quakemesh.gateway.push.subscriptions import (
    INITIAL_CURSOR,
    LostHistoryError,
    PushSubscription,
    SubscriptionStore,
    Tier,
    compute_subscription_id,
    find_push_service,
    find_shard_index,
    get_tier,
)
from quakemesh.gateway.texts import validate_language
from quakemesh.member.warning_store import StoredWarnings
from quakemesh.warning.tables import WARNING_COUNT_MAX, AppliedTable

_logger = logging.getLogger(__name__)

PAGE_SIZE = 1024
READ_TIMEOUT_S = 5.0
"""After a read has taken this long, the download from the catalog begins beside it."""

_READ_RETRY_DELAY_S = 2.0
_CHANGE_INTERVAL_S = 1.0
"""During a download, which takes minutes in a city, and must not hold up the new subscriptions."""
_WRITE_INTERVAL_S = 0.5
_WRITE_RETRY_DELAY_S = 30.0
_TRANSACTION_PAGE_COUNT_MAX = 8
_MESSAGE_COUNT_MAX = 256
_FILE_ERRORS = (OSError, sqlite3.Error, msgspec.DecodeError)
_TEMPORARY_FILE_ERRORS = (OSError, sqlite3.OperationalError)
_CATALOG_ERRORS = (aiohttp.ClientError, TimeoutError, msgspec.DecodeError)
_REFUSAL_PROBLEM = "the catalog refuses this gateway; check catalog_token, its membership and its clock"
_ValueT = TypeVar("_ValueT")
_decode_subscription = msgspec.json.Decoder(PushSubscription).decode


class GroupKey(NamedTuple):
    """`origin` is the push service's. `first_urls` are as in `RangeRoles`."""

    area: tuple[float, float]
    origin: str
    tier: Tier
    first_urls: frozenset[str]


Groups = dict[GroupKey, dict[int, Recipient]]
"""The inner keys are the recipients' indexes."""


class _Header(msgspec.Struct):
    page_count: int = 0
    shard_count: int = 0
    """That of the configuration under which the file last had the whole shard, or 0."""
    assigned_ranges: list[int] = msgspec.field(default_factory=list)
    cursor: str | None = None
    """The pages have the changes up to it, so a later process can tell whether the catalog has lost some."""


class Shard:
    """Calls `on_added` with each page of recipients as it arrives, so that no alarm waits for the rest."""

    def __init__(
        self,
        config: PushConfig,
        shard_index: int,
        path: Path | None,
        on_added: Callable[[Groups], None],
        roles: RangeRoles | None = None,
    ) -> None:
        self.groups: Groups = defaultdict(dict)
        self.applied: defaultdict[str, AppliedTable] = defaultdict(lambda: AppliedTable(WARNING_COUNT_MAX))
        """By area. An action is recorded when it is queued, and is stored together with its progress."""
        self.has_unsaved_records = False
        self.may_download = asyncio.Event()
        """Set once the file has been read, or a read has failed or exceeded `READ_TIMEOUT_S`."""
        self.is_renumbered = False
        """The catalog overtook the file, whose further indexes and progress therefore no longer apply."""
        self.is_complete = False
        """Whether the whole shard has been loaded, from either source."""
        self.catalog_error: str | None = None
        self.file_error: str | None = None
        self._config = config
        self._roles = roles or {}
        self._shard_index = shard_index
        self._ranges = frozenset((config.shard_indexes or ()) if config.is_shared else [shard_index])
        """Of `config.shard_count`. A shard that was assigned by `plan_senders` consists of many."""
        self._assigned_ranges = sorted(self._ranges) if config.is_shared else []
        self._file = None if path is None else ShardFile(path)
        self._on_added = on_added
        self._store = SubscriptionStore(config)
        self._slots: list[Recipient | None] = []
        """By index."""
        self._recipients: dict[str, Recipient] = {}
        """By subscription ID."""
        self._free_indexes: list[int] = []
        """Only those that were free at the start, since no request for their former owner can be open."""
        self._progress: dict[str, Progress] = {}
        self._unlisted_ids: set[str] = set()
        """During a download, those that the catalog has not yet confirmed."""
        self._changed_pages: set[int] = set()
        self._stored_header = _Header()
        self._must_replace_file = False
        self._is_loading = path is not None

    @property
    def recipient_count(self) -> int:
        return len(self._recipients)

    def get_progress(self, message_id: str) -> Progress:
        if (progress := self._progress.get(message_id)) is None:
            progress = self._progress[message_id] = Progress(is_stored=False)
            if len(self._progress) > _MESSAGE_COUNT_MAX:
                del self._progress[next(iter(self._progress))]
        return progress

    def has_all_agreements(self) -> bool:
        return all(recipient.agreement for recipient in self._recipients.values())

    async def load_file(self) -> None:
        """It never returns while the disk stalls, so call `synchronize` from `may_download` on."""
        if self._file is not None:
            try:
                await self._read_file(self._file)
            except _FILE_ERRORS as error:
                _logger.warning("cannot read %s: %s", self._file.path, describe_error(error))
                self._must_replace_file = True
            self._release_unused_indexes()
        self.may_download.set()

    def _release_unused_indexes(self) -> None:
        if not self._is_loading:
            return
        self._is_loading = False
        self._free_indexes = [index for index, recipient in enumerate(self._slots) if recipient is None]
        # The next owner of a free index has been sent nothing.
        loaded = Progress()
        for recipient in self._recipients.values():
            loaded.add_index(recipient.index)
        for progress in self._progress.values():
            progress.retain_indexes(loaded)

    async def delete_subscriptions(self, endpoints: set[str]) -> None:
        """Empty `endpoints`, unless the catalog fails. It can take minutes; run it beside `synchronize`."""
        with contextlib.suppress(*_CATALOG_ERRORS):
            while endpoints:
                # The other sender of this shard deletes the same ones, in another order.
                if compute_subscription_id(endpoint := endpoints.pop()) in self._recipients:
                    await self._store.delete_subscription(endpoint)

    async def synchronize(self) -> None:
        """Apply the catalog's changes, and return to it what it has lost. Sets `catalog_error`."""
        try:
            while not await self._apply_changes() and not await self._download_shard():
                pass
        except _CATALOG_ERRORS as error:
            if self.catalog_error is None:
                _logger.warning("cannot refresh the push subscriptions: %s", describe_error(error))
            is_refused = get_error_status(error) == HTTPStatus.UNAUTHORIZED
            self.catalog_error = _REFUSAL_PROBLEM if is_refused else "the catalog is unavailable"
            return
        self.catalog_error, self.is_complete = None, True

    async def renew_agreements(self, wait_until_idle: Callable[[], Awaitable[None]]) -> None:
        """Give every recipient an unused key agreement, each of which takes about 0.2 ms."""
        for recipient in self._slots:
            if recipient is not None and not recipient.has_unused_agreement:
                await wait_until_idle()
                try:
                    recipient.renew_agreement()
                except ValueError as error:
                    _logger.warning("push shard %d ignores a subscription: %s", self._shard_index, error)
                    recipient.has_unused_agreement = True  # It is not tried again.
                self._changed_pages.add(recipient.index // PAGE_SIZE)

    async def save_changes(self) -> None:
        """Write until cancelled. Sets `file_error`."""
        while self._file is not None:
            await asyncio.sleep(_WRITE_INTERVAL_S if self.file_error is None else _WRITE_RETRY_DELAY_S)
            try:
                await self._write_file(self._file)
                self.file_error = None
            except _FILE_ERRORS as error:
                self.file_error = describe_error(error)
                _logger.warning("cannot write %s: %s", self._file.path, self.file_error)
                # A full or locked disk leaves the file valid, and an outdated copy is better than none.
                self._must_replace_file |= not isinstance(error, _TEMPORARY_FILE_ERRORS)

    async def _apply_changes(self) -> bool:
        """Return False if a download is due."""
        try:
            return await self._store.apply_changes(self._merge_changes)
        except LostHistoryError:
            await self._restore_subscriptions(self._recipients)
            self._store.reset_cursor()
            return False

    async def _restore_subscriptions(self, ids: Collection[str]) -> None:
        _logger.warning(
            "the catalog has lost changes; push shard %d offers it %d copies", self._shard_index, len(ids)
        )
        await self._store.restore_subscriptions({key: self._recipients[key].subscription for key in ids})

    async def _download_shard(self) -> bool:
        """Return False if the catalog's history has changed meanwhile, which voids its list."""
        self._unlisted_ids = set(self._recipients)
        reset_count, change_time = self._store.reset_count, time.monotonic()
        async for rows in self._store.read_pages(self._ranges, self._config.shard_count):
            if self._is_loading:
                self.is_renumbered = self._must_replace_file = True
                self._release_unused_indexes()
            self._merge_rows(rows)
            if time.monotonic() > change_time + _CHANGE_INTERVAL_S:
                await self._apply_changes()
                change_time = time.monotonic()
        is_new_catalog = self._store.cursor == INITIAL_CURSOR
        await self._apply_changes()
        if reset_count != self._store.reset_count:
            return False
        unlisted_ids = self._unlisted_ids & self._recipients.keys()
        if unlisted_ids and is_new_catalog:
            self._store.cursor = INITIAL_CURSOR  # It has deleted none of them, so it has lost them.
            await self._restore_subscriptions(unlisted_ids)
        else:
            for key in unlisted_ids:
                self._remove_recipient(self._recipients[key])
        self.is_complete = True
        return True

    def _merge_changes(self, changes: dict[str, str | None]) -> None:
        keys = [key for key in changes if find_shard_index(key, self._config.shard_count) in self._ranges]
        valid_indexes = set(self._merge_rows([data for key in keys if (data := changes[key]) is not None]))
        for recipient in filter(None, map(self._recipients.get, keys)):
            if recipient.index not in valid_indexes:
                self._remove_recipient(recipient)

    async def _read_file(self, file: ShardFile) -> None:
        header = self._stored_header = await self._read_value(file, "header", _Header) or _Header()
        progress = await self._read_value(file, "progress", dict[str, Progress])
        if progress and not self.is_renumbered:
            self._progress.update(progress)
        stored = await self._read_value(file, "warnings", StoredWarnings) or StoredWarnings()
        for area_name, states in stored.applied.items():
            self.applied[area_name].add_states(states)
        is_complete = (header.shard_count, header.assigned_ranges) == (
            self._config.shard_count,
            self._assigned_ranges,
        )
        for page_index in range(header.page_count):
            recipients = await self._read_value(file, f"page {page_index}", list[Recipient])
            if self.is_complete and self._store.cursor != INITIAL_CURSOR:
                return  # The file may have subscriptions that the catalog has deleted.
            is_complete &= recipients is not None
            if self.is_renumbered:
                recipients = [
                    self._create_recipient(item.subscription, None)
                    for item in recipients or ()
                    if item.subscription.id not in self._recipients
                ]
                self._unlisted_ids.update(item.subscription.id for item in recipients)
            self._add_recipients(recipients or [])
        self.is_complete |= is_complete
        if not self.is_renumbered:
            self._store.cursor = self._store.cursor or header.cursor
        elif self._store.cursor == INITIAL_CURSOR:
            self._store.reset_cursor()  # The next download returns the late pages to the empty catalog.

    async def _read_value(self, file: ShardFile, key: str, value_type: type[_ValueT]) -> _ValueT | None:
        """Retry a temporary error until the catalog has supplied the whole shard."""
        timer = asyncio.get_running_loop().call_later(READ_TIMEOUT_S, self.may_download.set)
        try:
            while True:
                try:
                    return await file.read_value(key, value_type)
                except _TEMPORARY_FILE_ERRORS as error:
                    if self.is_complete:
                        raise
                    if not self.may_download.is_set():
                        _logger.warning("cannot read %s: %s; retrying", file.path, describe_error(error))
                    self.may_download.set()
                await asyncio.sleep(_READ_RETRY_DELAY_S)
        finally:
            timer.cancel()

    async def _write_file(self, file: ShardFile) -> None:
        if self._must_replace_file:
            if not self.is_complete:
                return  # The next process may be able to read more of the file than is in memory.
            await file.delete_file()
            self._must_replace_file, self._stored_header = False, _Header()
            self._changed_pages.update(range(self._count_pages()))
        while True:
            pages = list(itertools.islice(self._changed_pages, _TRANSACTION_PAGE_COUNT_MAX))
            self._changed_pages.difference_update(pages)
            is_complete = self.is_complete and not self._changed_pages
            cursor = self._store.cursor or self._stored_header.cursor
            header = _Header(self._count_pages(), self._config.shard_count, self._assigned_ranges, cursor)
            if not is_complete:
                header = msgspec.structs.replace(self._stored_header, page_count=header.page_count)
            changed_progress = [item for item in self._progress.values() if not item.is_stored]
            has_records = self.has_unsaved_records or bool(changed_progress)
            if not (pages or has_records or header != self._stored_header):
                return
            values: dict[str, object] = {"header": header}
            for index in pages:
                slots = self._slots[index * PAGE_SIZE : (index + 1) * PAGE_SIZE]
                values[f"page {index}"] = [recipient for recipient in slots if recipient is not None]
            if has_records:
                applied = {name: states for name, table in self.applied.items() if (states := list(table))}
                values |= {"progress": self._progress, "warnings": StoredWarnings(applied=applied)}
            for progress in changed_progress:
                progress.is_stored = True
            self.has_unsaved_records = False
            try:
                await file.write_values(values)
            except _FILE_ERRORS:
                self._changed_pages.update(pages)
                self.has_unsaved_records |= has_records
                for progress in changed_progress:
                    progress.is_stored = False
                raise
            self._stored_header = header
            if not self._changed_pages:
                return

    def _count_pages(self) -> int:
        return math.ceil(len(self._slots) / PAGE_SIZE)

    def _merge_rows(self, rows: list[str]) -> list[int]:
        """Add the new and changed subscriptions, and return the indexes of all valid ones."""
        indexes, added, error_counts = [], [], Counter[str]()
        for row in rows:
            try:
                subscription = _decode_subscription(row)
                known = self._recipients.get(subscription.id)
                if known is None or known.subscription != subscription:
                    self._list_group_keys(subscription)
                    added.append(known := self._create_recipient(subscription, known))
                indexes.append(known.index)
                self._unlisted_ids.discard(subscription.id)
            except (msgspec.DecodeError, ValueError) as error:
                error_counts[str(error)] += 1
        if error_counts:
            _logger.warning("push shard %d ignores subscriptions: %s", self._shard_index, dict(error_counts))
        self._changed_pages.update(recipient.index // PAGE_SIZE for recipient in added)
        self._add_recipients(added)
        return indexes

    def _create_recipient(self, subscription: PushSubscription, previous: Recipient | None) -> Recipient:
        if previous is not None:
            self._remove_recipient(previous)
            return Recipient(subscription, previous.index)
        if self._free_indexes:
            index = self._free_indexes.pop()
        else:
            index = len(self._slots)
            self._slots.append(None)
        return Recipient(subscription, index)

    def _add_recipients(self, recipients: list[Recipient]) -> None:
        added: Groups = defaultdict(dict)
        for recipient in recipients:
            self._slots += [None] * (recipient.index + 1 - len(self._slots))
            try:
                keys = self._list_group_keys(recipient.subscription)
            except ValueError:
                continue  # The configuration has changed since the file was written.
            if self._recipients.setdefault(recipient.subscription.id, recipient) is recipient:
                self._slots[recipient.index] = recipient
                for key in keys:
                    added[key][recipient.index] = recipient
        for key, group in added.items():
            self.groups[key].update(group)
        if added:
            self._on_added(added)

    def _remove_recipient(self, recipient: Recipient) -> None:
        del self._recipients[recipient.subscription.id]
        for key in self._list_group_keys(recipient.subscription):
            del self.groups[key][recipient.index]
            if not self.groups[key]:
                del self.groups[key]
        self._slots[recipient.index] = None
        self._changed_pages.add(recipient.index // PAGE_SIZE)

    def _list_group_keys(self, subscription: PushSubscription) -> list[GroupKey]:
        """Raises ValueError if the configuration does not allow `subscription`."""
        validate_language(subscription.language)
        origin = find_push_service(self._config, subscription.endpoint)
        first_urls = self._roles.get(find_shard_index(subscription.id, self._config.shard_count), frozenset())
        tier, areas = get_tier(self._config, subscription), {subscription.area, *subscription.further_areas}
        return [GroupKey(area, origin, tier, first_urls) for area in areas]
