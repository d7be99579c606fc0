"""Which gateways the resident's page holds, in Chromium."""

# ruff: noqa: F811

import itertools
import random
import time

import pytest
from playwright.async_api import expect
from yarl import URL

from quakemesh.gateway import drain, fanout
from quakemesh.gateway.api import compute_version_key
from quakemesh.gateway.partners import assign_partners
from quakemesh.simulation.cluster.gateway_choice import Gateway, GatewayChoice
from support.gateway.domains import start_domains
from support.waiting import wait_until
from tests.gateway.test_page import ALARM_OUTPUTS, page, set_up_page, take_outputs  # noqa: F401

# `openCountMin` is the fewest streams that were open just after the page had closed one.
RECORD_SOURCES = """
Object.assign(window, { sources: [], openCountMin: Infinity, eventIds: [] });
window.listOpenUrls = () => sources.filter(({ readyState }) => readyState === 1).map(({ url }) => url);
window.EventSource = class extends EventSource {
  constructor(url) {
    super(url);
    sources.push(this);
    this.addEventListener("expired", ({ data }) => eventIds.push(JSON.parse(data)[0]));
  }
  close() { super.close(); openCountMin = Math.min(openCountMin, listOpenUrls().length); }
};
"""
SHORTEN_POSTPONEMENTS = """
const { setTimeout: setLongTimeout } = window;
window.setTimeout = (callback, ms) =>
  setLongTimeout(callback, /this.connect/.test(callback) ? Math.min(ms, 500) : ms);
"""
SHORTEN_REVIEWS = """
const { setTimeout: setRealTimeout } = window;
window.setTimeout = (callback, ms) => setRealTimeout(callback, ms >= 30_000 ? ms / 1000 : ms);
"""
RUN_CHOICES = """async (cases) => {
  const { GatewayChoice } = await import("./gateways.js");
  return cases.map(([pairs, steps]) => {
    const choice = new GatewayChoice(pairs.map(([url, domain, partners]) => ({ url, domain, partners })));
    return steps.map((index) => {
      choice.recordFailure(choice.current[index]);
      choice.current[index] = choice.findAlternative(index) ?? choice.current[index];
      const urls = choice.current.map(({ url }) => url);
      return [urls, choice.findPreferred(index).url, choice.formatRole(index), choice.isSpare(index, false)];
    });
  });
}"""
COUNT_CHOICES = """async (settings) => {
  const { GatewayChoice, rankGateways } = await import("./gateways.js");
  const choices = Array.from({ length: 3000 }, () => new GatewayChoice(rankGateways(settings, "")));
  return choices.map(({ current }) => current.map(({ url }) => url));
}"""
CREATE_SILENT_STREAMS = """async () => {
  const modules = ["./gateways.js", "./stream.js", "./selectors.js"].map((name) => import(name));
  const [{ GatewayChoice }, { GatewayStream }, { selectStatus }] = await Promise.all(modules);
  const sources = (window.sources = []);
  Math.random = () => 0.5;
  window.EventSource = class extends EventTarget {
    constructor(url) { super(); this.url = url; sources.push(this); }
    close() { this.isClosed = true; }
  };
  const choice = new GatewayChoice(["a", "b"].map((url) => ({ url, domain: url })));
  const handlers = { getPosition: () => null, listKnownAlerts: () => [], onStatus() {} };
  const streams = [0, 1].map((index) => new GatewayStream(choice, index, handlers));
  [streams[0].sibling, streams[1].sibling] = [streams[1], streams[0]];
  streams.forEach((stream) => stream.connect());
  const data = JSON.stringify({ time: Date.now() / 1000, can_warn: true });
  sources.forEach((source) => source.dispatchEvent(new MessageEvent("status", { data })));
  window.describeStreams = () => {
    streams.forEach((stream) => stream.checkSilence());
    return [selectStatus(streams, [0, 0], true), ...sources.slice(0, 2).map(({ isClosed }) => !isClosed)];
  };
}"""


async def wait_for_streams(page, domains, is_expected=lambda _gateways, _urls: True):
    """Return the gateways of the first stream and its backup, once both are open."""
    by_port = {gateway.config.port: gateway for gateways in domains.values() for gateway in gateways}

    async def find_gateways():
        urls = sorted(map(URL, await page.evaluate("listOpenUrls()")), key=lambda url: "backup" in url.query)
        gateways = [by_port[url.port] for url in urls]
        return len(urls) == 2 and is_expected(gateways, urls) and gateways

    return await wait_until(find_gateways)


def find_domain(domains, gateway):
    return next(name for name, gateways in domains.items() if gateway in gateways)


@pytest.fixture
def open_domains(page, start_gateway):
    async def open_page(**gateway_counts):
        domains = await start_domains(start_gateway, **gateway_counts)
        await page.add_init_script(RECORD_SOURCES + SHORTEN_POSTPONEMENTS)
        await set_up_page(page, next(iter(domains.values()))[0].url)
        return domains, await wait_for_streams(page, domains)

    return open_page


async def test_pages_spread_over_all_gateways_and_never_use_one_domain_twice(page, gateway):
    await page.goto(gateway.url)
    domains = [{"name": name, "urls": [f"{name}1", f"{name}2"]} for name in "abc"]
    pairs = await page.evaluate(COUNT_CHOICES, {"domain": domains})
    assert all(first[0] != backup[0] for first, backup in pairs)
    # 500 each, with a standard deviation of 20.
    for urls in zip(*pairs, strict=True):
        assert len(set(urls)) == 6 and all(urls.count(url) > 350 for url in set(urls))


async def test_page_and_gateways_agree_on_the_partners(page, gateway):
    urls = [
        [f"{name}{index}" for index in range(size)]
        for name, size in zip("abcd", (62, 100, 7, 1), strict=True)
    ]
    await page.goto(gateway.url)
    script = 'async (settings) => (await import("./gateways.js")).rankGateways(settings, "")'
    ranking = await page.evaluate(script, {"domain": [{"name": items[0], "urls": items} for items in urls]})
    assert {item["url"]: set(item["partners"]) for item in ranking} == assign_partners(urls)


async def test_simulated_pages_choose_as_the_page_does(page, gateway):
    rng, cases, expected = random.Random(0), [], []
    for _ in range(200):
        names = rng.choice([[None], ["a"], ["a", "b"], ["a", "b", "c"]])
        ranking = [
            Gateway(url, rng.choice(names), url)
            for url in map("http://a:{}".format, range(rng.randint(1, 6)))
        ]
        ranking = [
            item._replace(partners=frozenset(other.url for other in ranking if rng.random() < 0.4))
            for item in ranking
        ]
        choice, results = GatewayChoice(ranking), []
        for index in (steps := rng.choices(range(len(choice.current)), k=8)):
            choice.record_failure(choice.current[index])
            choice.current[index] = choice.find_alternative(index) or choice.current[index]
            urls = [item.address for item in choice.current]
            preferred = choice.find_preferred(index).address
            results.append([urls, preferred, choice.format_role(index), choice.is_spare(index, False)])
        cases.append([[[item.url, item.domain, list(item.partners)] for item in ranking], steps])
        expected.append(results)
    await page.goto(gateway.url)
    assert await page.evaluate(RUN_CHOICES, cases) == expected


@pytest.fixture
async def silent_streams(page, gateway):
    await page.clock.install(time=0)
    await page.goto(f"{gateway.url}/settings.json")
    await page.clock.pause_at(3600)
    await page.evaluate(CREATE_SILENT_STREAMS)


@pytest.mark.parametrize(("lost_indexes", "expected_counts"), [([0], [2, 2, 3]), ([1, 0], [4, 4])])
async def test_reconnection_is_postponed_only_while_the_other_stream_delivers(
    page, silent_streams, lost_indexes, expected_counts
):
    for index in lost_indexes:
        await page.evaluate("(index) => sources[index].dispatchEvent(new Event('error'))", index)
    for duration_ms, expected_count in zip([500, 4400, 13_000], expected_counts, strict=False):
        await page.clock.run_for(duration_ms)
        assert await page.evaluate("sources.length") == expected_count


async def test_refused_page_backs_off_while_it_has_a_stream_and_claims_one_when_it_has_none(
    page, silent_streams
):
    async def fail_source(index, duration_ms):
        """Return the `spare` parameters of the connections that follow within `duration_ms`."""
        count = await page.evaluate("sources.length")
        await page.evaluate("(index) => sources.at(index).dispatchEvent(new Event('error'))", index)
        await page.clock.run_for(duration_ms)
        urls = await page.evaluate("sources.map(({ url }) => url)")
        return [URL(url).query["spare"] for url in urls[count:]]

    assert await fail_source(0, 17_500) == ["true"]
    assert await fail_source(-1, 1100) == ["true"]
    assert await fail_source(-1, 4000) == []
    assert await fail_source(1, 300) == ["false", "false"]


async def test_backup_outlasts_its_longer_heartbeat_interval_but_keeps_no_page_ready(page, silent_streams):
    states = {}
    for start_s, end_s in itertools.pairwise([0, 12, 14, 31, 44, 46]):
        await page.clock.run_for(1000 * (end_s - start_s))
        states[end_s] = await page.evaluate("describeStreams()")
    assert states == {
        12: ["ready", True, True],
        14: ["disconnected", True, True],
        31: ["connecting", False, True],
        44: ["disconnected", False, True],
        46: ["disconnected", False, False],
    }


@pytest.mark.parametrize("event_type", ["error", "status"])
async def test_backup_keeps_the_page_ready_while_the_first_gateway_restarts(page, silent_streams, event_type):
    send_event = """([type, can_warn]) => sources[0].dispatchEvent(
      new MessageEvent(type, { data: JSON.stringify({ time: Date.now() / 1000, can_warn }) }))"""
    await page.clock.run_for(15_000)
    await page.evaluate(send_event, ["status", True])
    await page.clock.run_for(9000)
    await page.evaluate(send_event, [event_type, False])
    await page.clock.run_for(6000)
    assert (await page.evaluate("describeStreams()"))[0] == "ready"
    await page.clock.run_for(4000)
    assert (await page.evaluate("describeStreams()"))[0] != "ready"


async def test_page_says_that_it_awaits_its_backup_after_the_first_gateway_has_closed(page, silent_streams):
    await page.clock.run_for(2000)
    await page.evaluate("sources[0].dispatchEvent(new Event('error'))")
    for duration_ms, expected_status in [(12_000, "ready"), (15_000, "checking"), (5000, "disconnected")]:
        await page.clock.run_for(duration_ms)
        assert (await page.evaluate("describeStreams()"))[0] == expected_status


async def test_page_survives_the_loss_of_one_domain_after_another(page, network, open_domains):
    domains, (first, backup) = await open_domains(east=2, west=2, north=2)
    assert find_domain(domains, first) != find_domain(domains, backup)
    for gateway in (lost := domains[find_domain(domains, first)]):
        await gateway.stop()
    backup.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")
    first, same_backup = await wait_for_streams(page, domains, lambda gateways, _: gateways[0] not in lost)
    assert same_backup is backup and find_domain(domains, first) != find_domain(domains, backup)
    for gateway in domains[find_domain(domains, backup)]:
        await gateway.stop()
    first.publish(network.issue_alert(magnitude=7.0, status="cancelled"))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Warning cancelled")
    assert await take_outputs(page) == ALARM_OUTPUTS


async def test_page_keeps_two_streams_while_its_gateways_are_drained(
    page, network, open_domains, monkeypatch
):
    monkeypatch.setattr(drain, "GRACE_S", 3600.0)
    domains, drained = await open_domains(east=2, west=2)
    await page.evaluate("openCountMin = Infinity")
    for gateway in drained:
        gateway.must_drain.set()
    first, backup = await wait_for_streams(
        page, domains, lambda gateways, _: not set(gateways) & set(drained)
    )
    # The page closes a connection only when it has read its replacement's first event.
    assert await page.evaluate("openCountMin") == 2
    assert find_domain(domains, first) != find_domain(domains, backup)
    backup.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")


async def test_page_stays_with_a_draining_gateway_while_no_other_answers(
    page, network, open_domains, monkeypatch
):
    monkeypatch.setattr(drain, "GRACE_S", 3600.0)
    domains, (first, backup) = await open_domains(east=2, west=2)
    (spare,) = set(domains[find_domain(domains, first)]) - {first}
    await spare.stop()
    first.must_drain.set()
    await wait_until(
        lambda: page.evaluate("(url) => sources.some((item) => item.url.startsWith(url))", f"{spare.url}/")
    )
    first.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")
    await spare.start()
    await wait_for_streams(page, domains, lambda gateways, _: gateways == [spare, backup])


async def test_backup_names_the_new_gateway_and_the_page_returns_to_a_restarted_gateway(page, open_domains):
    def has_correct_label(gateways, urls):
        return urls[1].query.get("first_url") == gateways[0].url

    await page.add_init_script(SHORTEN_REVIEWS)
    domains, (first, _) = await open_domains(east=1, west=1, north=1)
    await first.stop()
    await wait_for_streams(
        page, domains, lambda gateways, urls: first not in gateways and has_correct_label(gateways, urls)
    )
    await first.start()
    await wait_for_streams(
        page, domains, lambda gateways, urls: first in gateways and has_correct_label(gateways, urls)
    )


async def test_only_remaining_stream_stops_being_a_backup(page, open_domains):
    async def list_roles():
        return ["backup=true" in url for url in await page.evaluate("listOpenUrls()")]

    async def has_only_a_first_stream():
        return await list_roles() == [False]

    await page.add_init_script(SHORTEN_REVIEWS)
    domains, (first, _) = await open_domains(east=1, west=1)
    await first.stop()
    await wait_until(has_only_a_first_stream)
    await first.start()
    await wait_for_streams(page, domains, lambda _, urls: "backup" in urls[1].query)


async def test_reconnecting_page_is_sent_only_the_versions_that_it_lacks(page, network, gateway):
    network.clock_offset_s = -3600
    for index in range(fanout.EVENT_COUNT_MAX):
        gateway.publish(network.issue_alert(f"e{index}", magnitude=7.0, age_s=40 + 200 * index))
    await page.add_init_script(RECORD_SOURCES)
    await set_up_page(page, gateway.url)
    await expect(page.locator("article")).to_have_count(fanout.EVENT_COUNT_MAX)
    await page.evaluate("eventIds.length = 0; sources.at(-1).close()")
    gateway.publish(delivery := network.issue_alert("e0", magnitude=7.0, age_s=40, status="cancelled"))
    await page.evaluate("dispatchEvent(new Event('online'))")
    await expect(page.locator("#notice")).to_contain_text("Warning cancelled")
    network.clock_offset_s = 0
    gateway.publish(network.issue_alert("last", magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    assert await page.evaluate("eventIds") == ["e0"]
    script = 'async (alert) => (await import("./packed.js")).computeVersionKey(alert)'
    version = delivery.certificate.alert.version
    assert await page.evaluate(script, {"event_id": "e0", "version": version}) == compute_version_key(
        "e0", version
    )


async def test_page_of_a_full_gateway_gets_the_notice_the_alarm_and_the_revision(
    page, network, gateway, monkeypatch
):
    monkeypatch.setattr(fanout, "FULL_DELAY_STREAM_COUNT", 1)
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=4.5))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 4.5")
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")
    gateway.publish(network.issue_alert(magnitude=7.4, origin_time=time.time()))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.4")
    assert await take_outputs(page) == ALARM_OUTPUTS
