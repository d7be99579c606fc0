"""Subscriptions outlast a catalog that loses them, and slow requests to it hold up no new one."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from quakemesh.catalog import push_changes
from quakemesh.gateway.push import shard
from quakemesh.gateway.push.shard_file import ShardFile
from quakemesh.gateway.push.subscriptions import SubscriptionStore
from support.gateway.push_devices import Device, create_push_setup, read_subscriptions
from support.waiting import wait_until
from tests.gateway.test_push import has_agreements, run_sender, save_devices, send_subscription, wait_for_copy

SERVICE = "http://127.0.0.1:1"


class Setup:
    def __init__(self, directory, service_url=SERVICE):
        self.directory, self.backup, self.shard_file = (
            directory / name for name in ("data", "backup", "shard")
        )
        self.directory.mkdir()
        self.catalog, config = create_push_setup(self.directory, service_url)
        self.config, self.service_url = replace(config, refresh_interval_s=0.05), service_url

    async def save_devices(self, **languages):
        devices = [Device(f"{self.service_url}/{name}", language=item) for name, item in languages.items()]
        await save_devices(self.config, devices)

    async def delete_device(self, name):
        await SubscriptionStore(self.config).delete_subscription(f"{self.service_url}/{name}")

    def save_backup(self):
        shutil.copytree(self.directory, self.backup)

    def restore_backup(self):
        shutil.rmtree(self.directory)
        shutil.copytree(self.backup, self.directory)

    async def wait_for_languages(self, sender, **expected):
        async def has_languages():
            stored = {row["endpoint"]: row["language"] for row in await read_subscriptions(self.config)}
            held = {
                item.subscription.endpoint: item.subscription.language
                for item in sender._shard._recipients.values()
            }
            return stored == held == {f"{self.service_url}/{name}": item for name, item in expected.items()}

        await wait_until(has_languages)

    async def wait_for_saved_copy(self, sender, count):
        await wait_for_copy(self.shard_file, "page 0", has_agreements(count))
        await wait_until(lambda: not sender._shard._changed_pages)
        await wait_for_copy(
            self.shard_file,
            "header",
            lambda header: header.get("cursor", "") in ("", sender._shard._store.cursor),
        )


@pytest.mark.parametrize("backup", ["empty", "older", "empty and overflowed"])
async def test_restored_catalog_gets_back_later_subscriptions_and_keeps_its_own_changes(
    tmp_path, monkeypatch, backup
):
    setup = Setup(tmp_path)
    async with setup.catalog.serve_catalog():
        if backup == "older":
            await setup.save_devices(moved="en", changed="en")
    setup.save_backup()
    async with setup.catalog.serve_catalog(), run_sender(setup.config, setup.shard_file) as sender:
        await setup.save_devices(moved="es", changed="es", later="en", removed="en")
        await setup.wait_for_languages(sender, moved="es", changed="es", later="en", removed="en")
        await setup.wait_for_saved_copy(sender, 4)
    setup.restore_backup()
    async with setup.catalog.serve_catalog():
        if backup == "empty and overflowed":
            monkeypatch.setattr(push_changes, "CHANGE_COUNT_MAX", 3)
        for _ in range(4):
            await setup.save_devices(changed="en", new="en", removed="en")
        await setup.delete_device("removed")
        monkeypatch.undo()
        async with run_sender(setup.config, setup.shard_file) as sender:
            await setup.wait_for_languages(sender, moved="es", changed="en", later="en", new="en")


@pytest.mark.parametrize("order", [("es", "en"), ("en", "es")])
@pytest.mark.parametrize("equals_backup", [False, True])
async def test_newer_of_two_copies_wins_in_either_order(tmp_path, order, equals_backup):
    setup, devices = Setup(tmp_path), {item: Device(SERVICE, language=item) for item in order}
    if equals_backup:
        async with setup.catalog.serve_catalog():
            await save_devices(setup.config, [devices["es"]])
    setup.save_backup()
    shards = {language: shard.Shard(setup.config, 0, None, lambda _: None) for language in ("en", "es")}
    async with setup.catalog.serve_catalog():
        for language, copy in shards.items():
            await asyncio.sleep(0.002)
            await save_devices(setup.config, [devices[language]])
            await copy.synchronize()
    setup.restore_backup()
    async with setup.catalog.serve_catalog():
        for language in order:
            await shards[language].synchronize()
        assert [row["language"] for row in await read_subscriptions(setup.config)] == ["es"]


async def test_running_sender_refills_an_empty_catalog(tmp_path):
    (setup := Setup(tmp_path)).save_backup()
    async with run_sender(setup.config, None) as sender:
        async with setup.catalog.serve_catalog():
            await setup.save_devices(resident="en")
            await setup.wait_for_languages(sender, resident="en")
        setup.restore_backup()
        async with setup.catalog.serve_catalog():
            await setup.wait_for_languages(sender, resident="en")


@pytest.mark.parametrize("fault", ["no cursor", "slow disk"])
async def test_copy_without_a_usable_cursor_refills_an_empty_catalog(tmp_path, monkeypatch, fault):
    """The copies of release 0.3 have none."""

    async def read_slowly(*arguments, read_value=ShardFile.read_value):
        await wait_until(lambda: sender._shard.is_complete)
        return await read_value(*arguments)

    (setup := Setup(tmp_path)).save_backup()
    async with setup.catalog.serve_catalog(), run_sender(setup.config, setup.shard_file) as sender:
        await setup.save_devices(resident="en")
        await setup.wait_for_saved_copy(sender, 1)
    setup.restore_backup()
    if fault == "no cursor":
        header = await (file := ShardFile(setup.shard_file)).read_value("header", dict)
        await file.write_values({"header": header | {"cursor": None}})
    else:
        monkeypatch.setattr(shard, "READ_TIMEOUT_S", 0.05)
        monkeypatch.setattr(ShardFile, "read_value", read_slowly)
    async with setup.catalog.serve_catalog(), run_sender(setup.config, setup.shard_file) as sender:
        await setup.wait_for_languages(sender, resident="en")


@pytest.mark.parametrize("change_count_max", [2, 100])
async def test_subscription_that_was_deleted_while_a_sender_was_down_stays_deleted(
    tmp_path, monkeypatch, change_count_max
):
    monkeypatch.setattr(push_changes, "CHANGE_COUNT_MAX", change_count_max)
    setup = Setup(tmp_path)
    async with setup.catalog.serve_catalog():
        await setup.save_devices(kept="en", removed="en")
        async with run_sender(setup.config, setup.shard_file) as sender:
            await setup.wait_for_saved_copy(sender, 2)
        await setup.delete_device("removed")
        for _ in range(4):
            await setup.save_devices(kept="es")
        async with run_sender(setup.config, setup.shard_file) as sender:
            await setup.wait_for_languages(sender, kept="es")


async def test_deletion_of_gone_subscriptions_holds_up_no_new_one(
    network, start_receiver, tmp_path, monkeypatch
):
    async def stall_deletion(*_arguments):
        is_deleting.set()
        await asyncio.Future()

    setup, is_deleting = Setup(tmp_path, (await start_receiver(410)).url), asyncio.Event()
    monkeypatch.setattr(SubscriptionStore, "delete_subscription", stall_deletion)
    async with setup.catalog.serve_catalog():
        await setup.save_devices(gone="en")
        async with run_sender(setup.config, None, network.issue_alert(age_s=-600)) as sender:
            await wait_until(is_deleting.is_set)
            await setup.save_devices(new="en")
            await setup.wait_for_languages(sender, gone="en", new="en")


async def test_download_holds_up_no_new_subscription(tmp_path, monkeypatch):
    async def read_endlessly(*arguments, read_pages=SubscriptionStore.read_pages):
        async for rows in read_pages(*arguments):
            while True:
                yield rows
                await asyncio.sleep(0.01)

    setup = Setup(tmp_path)
    monkeypatch.setattr(SubscriptionStore, "read_pages", read_endlessly)
    async with setup.catalog.serve_catalog():
        await setup.save_devices(old="en")
        async with run_sender(setup.config, None) as sender:
            await wait_until(lambda: sender._shard.recipient_count == 1)
            await setup.save_devices(new="en")
            await wait_until(lambda: sender._shard.recipient_count == 2)


async def test_device_is_not_told_that_notifications_are_on_before_they_are(
    start_gateway, start_receiver, tmp_path
):
    setup = Setup(tmp_path, (service := await start_receiver()).url)
    gateway = await start_gateway(push=replace(setup.config, shard_indexes=()))
    assert await send_subscription(gateway, (device := Device(service.url)).subscription) == 503
    assert device.receive_request(service.requests[0])["title"] != "Notifications are on."
