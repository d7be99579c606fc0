"""Which sender has which subscriptions, and how it follows their changes."""

import shutil
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from quakemesh.catalog import push_changes
from quakemesh.catalog.api import push_subscriptions
from quakemesh.gateway.config import DomainConfig, GatewayConfig, PageConfig, UpstreamConfig
from quakemesh.gateway.push.assignment import RANGE_COUNT, assign_ranges, plan_senders
from quakemesh.gateway.push.shard import Shard
from quakemesh.gateway.push.subscriptions import SubscriptionStore
from support.gateway.push_devices import Device, create_push_setup
from tests.gateway.test_push import save_devices

SERVICE = "http://127.0.0.1:1"


def configure_gateways(push, worker_count=2, **gateway_counts):
    """Return the configurations by the URL of their gateway, whose host is its domain."""
    domains = tuple(
        DomainConfig(name, tuple(f"http://{name}/{index}" for index in range(count)))
        for name, count in gateway_counts.items()
    )
    fields = {
        "upstream": UpstreamConfig((), ""),
        "worker_count": worker_count,
        "push": replace(push, is_shared=True),
    }
    return {
        url: GatewayConfig(page=PageConfig(domain=domains, gateway_url=url), **fields)
        for domain in domains
        for url in domain.urls
    }


def plan_gateways(push, **gateway_counts):
    return {url: plan_senders(config) for url, config in configure_gateways(push, **gateway_counts).items()}


def list_holders(plans):
    holders = defaultdict(list)
    for url, senders in plans.items():
        for index in (index for config in senders.values() for index in config.shard_indexes):
            holders[index].append(url)
    return [holders[index] for index in range(RANGE_COUNT)]


def list_languages(shard):
    recipients = (item for group in shard.groups.values() for item in group.values())
    return {item.subscription.endpoint.rpartition("/")[2]: item.subscription.language for item in recipients}


def test_every_subscription_has_senders_in_two_domains_and_keeps_one_when_a_gateway_is_added(tmp_path):
    _, push = create_push_setup(tmp_path, SERVICE)
    before, after = (list_holders(plan_gateways(push, a=4, b=4, c=count)) for count in (4, 5))
    assert all(len(urls) == len({url.split("/")[2] for url in urls}) == 2 for urls in before + after)
    assert all(set(new) - set(old) <= {"http://c/4"} for old, new in zip(before, after, strict=True))
    loads = Counter(url for urls in before for url in urls).values()
    assert len(loads) == 12 and max(loads) < 1.15 * 2 * RANGE_COUNT / 12


def test_every_range_has_one_first_sender_whose_domain_its_backup_knows(tmp_path):
    _, push = create_push_setup(tmp_path, SERVICE)
    roles = defaultdict(list)
    for url, config in configure_gateways(push, a=2, b=2, c=2).items():
        for index, first_urls in assign_ranges(config).items():
            roles[index].append((len(first_urls), first_urls, url))
    for (_, no_urls, first_url), (_, first_urls, _) in (sorted(roles[index]) for index in range(RANGE_COUNT)):
        assert (no_urls, first_urls) == (set(), {first_url[:-1] + "1", first_url[:-1] + "0"})


@pytest.mark.parametrize(("gateway_count", "expected_count"), [(1, 1), (3, 2)])
def test_single_domain_has_as_many_copies_as_it_can(tmp_path, gateway_count, expected_count):
    holders = list_holders(plan_gateways(create_push_setup(tmp_path, SERVICE)[1], a=gateway_count))
    assert {len(urls) for urls in holders} == {expected_count}


@pytest.mark.parametrize(
    ("url", "shard_count", "message"), [(None, 1, "expected page.gateway_url"), ("http://a/", 2, "neither")]
)
def test_sharing_without_a_url_or_with_manual_shards_is_refused(tmp_path, url, shard_count, message):
    push = replace(create_push_setup(tmp_path, SERVICE)[1], is_shared=True, shard_count=shard_count)
    page = PageConfig(domain=(DomainConfig("a", ("http://a",)),), gateway_url=url)
    with pytest.raises(ValueError, match=message):
        GatewayConfig(upstream=UpstreamConfig((), ""), page=page, push=push)


async def test_assigned_shards_hold_each_subscription_twice_before_and_after_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(push_subscriptions, "_PAGE_SIZE", 7)
    catalog, push = create_push_setup(tmp_path, SERVICE)
    plans = plan_gateways(push, a=2, b=1, c=1).values()
    shards = [Shard(config, index, None, lambda _: None) for plan in plans for index, config in plan.items()]
    async with catalog.serve_catalog():
        for end in (30, 40):
            await save_devices(push, [Device(f"{SERVICE}/{index}") for index in range(end - 30, end)])
            for shard in shards:
                await shard.synchronize()
            counts = Counter(name for shard in shards for name in list_languages(shard))
            assert counts == {str(index): 2 for index in range(end)}


@pytest.mark.parametrize("initial_count", [0, 3])
@pytest.mark.parametrize("event", [None, "overflow", "restore"])
async def test_refresh_downloads_only_changes_while_the_catalog_knows_them(
    tmp_path, monkeypatch, event, initial_count
):
    def count_download(*arguments):
        downloads.append(None)
        return read_pages(*arguments)

    downloads, read_pages = [], SubscriptionStore.read_pages
    monkeypatch.setattr(SubscriptionStore, "read_pages", count_download)
    monkeypatch.setattr(push_changes, "PAGE_SIZE", 2)
    monkeypatch.setattr(push_changes, "CHANGE_COUNT_MAX", 3 if event == "overflow" else 100)
    (directory := tmp_path / "catalog").mkdir()
    catalog, push = create_push_setup(directory, SERVICE)
    shard = Shard(push, 0, None, lambda _: None)
    async with catalog.serve_catalog():
        await save_devices(push, [Device(f"{SERVICE}/{index}") for index in range(initial_count)])
    if event == "restore":
        shutil.copytree(directory, tmp_path / "backup")
        async with catalog.serve_catalog():
            await save_devices(push, [Device(f"{SERVICE}/lost")])
            await shard.synchronize()
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup", directory)
    async with catalog.serve_catalog():
        if event != "restore":
            await shard.synchronize()
        await save_devices(push, [Device(f"{SERVICE}/{index}", language="es") for index in (0, 1, 2, 3)])
        await save_devices(push, [Device(f"{SERVICE}/2", language="invalid")])
        await shard.synchronize()
        await shard.delete_subscriptions({f"{SERVICE}/1"})
        await shard.synchronize()
    expected = {"0": "es", "3": "es"} | ({"lost": "en"} if event == "restore" else {})
    assert (list_languages(shard), shard.catalog_error) == (expected, None)
    assert len(downloads) == (1 if event is None else 2)
