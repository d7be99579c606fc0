"""The registrar's health check and metrics, and the log format of every service."""

import asyncio
import re
import subprocess
import sys
from unittest.mock import DEFAULT, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from quakemesh.administration import registrar
from quakemesh.administration.monitoring import add_monitoring
from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from quakemesh.http.client import send_request
from support.administration.organizer import NODE_IDS, run_server
from support.waiting import TIMEOUT_S, wait_until


async def fetch_text(organizer, path):
    return (await asyncio.to_thread(send_request, organizer.network.settings.registrar.url + path)).decode()


async def test_metrics_count_members_and_enrollments(organizer):
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await organizer.enroll_machine("home-0", organizer.invite_member("home-0"))
        with pytest.raises(InputError):
            await organizer.enroll_machine("home-1", "0" * 20)
        lines = (await fetch_text(organizer, "/metrics")).replace("quakemesh_registrar_", "").splitlines()
    assert {"members 8.0", "enrolled_members 1.0", "roster_version 0.0"} < set(lines)
    assert {'enrollments_total{status="200"} 1.0', 'enrollments_total{status="403"} 1.0'} < set(lines)


async def test_health_fails_for_an_overdue_publication_and_for_a_missing_key(organizer, monkeypatch):
    monkeypatch.setattr("quakemesh.administration.monitoring._PUBLICATION_DURATION_S_MAX", 0)
    organizer.register_members(*NODE_IDS[:4])
    organizer.publish_roster()
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        organizer.run_command("revoke", "home-0")  # Its publication needs the catalog, which is down.
        await asyncio.sleep(2 * organizer.network.settings.registrar.publication_interval_s)
        with pytest.raises(OSError, match="503: a change is unpublished"):
            await fetch_text(organizer, "/health")
        (organizer.directory / "network.key").unlink()
        with pytest.raises(OSError, match="503: cannot read"):
            await fetch_text(organizer, "/health")


async def test_shortened_publication_interval_applies_without_a_restart(organizer):
    settings_file = organizer.directory / "network.toml"
    short_settings = settings_file.read_text()
    settings_file.write_text(short_settings.replace("interval_s = 0.05", "interval_s = 600"))
    organizer.network.reload_settings()
    organizer.register_members(*NODE_IDS[:5])
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await wait_until(organizer.network.roster_file.exists)
        settings_file.write_text(short_settings)
        organizer.register_members(NODE_IDS[5])
        await wait_until(lambda: len(organizer.read_roster()) == 6)


async def test_failed_publication_is_retried_before_the_next_interval(organizer, monkeypatch):
    settings_file = organizer.directory / "network.toml"
    settings_file.write_text(settings_file.read_text().replace("interval_s = 0.05", "interval_s = 600"))
    organizer.network.reload_settings()
    organizer.register_members(*NODE_IDS[:5])
    publish_roster = Mock(
        wraps=registrar.publish_roster, side_effect=[ConnectionRefusedError(), *[DEFAULT] * 9]
    )
    monkeypatch.setattr(registrar, "publish_roster", publish_roster)
    monkeypatch.setattr(registrar, "_RETRY_DELAY_S", 0.05)
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await wait_until(organizer.network.roster_file.exists)
    assert publish_roster.call_count == 2


async def test_health_and_metrics_answer_while_a_command_holds_the_write_lock(organizer):
    add_monitoring(app := web.Application(), organizer.network)
    async with TestClient(TestServer(app)) as client, asyncio.timeout(TIMEOUT_S):
        with organizer.network.open_registry() as registry:
            registry.log_action("uncommitted")
            assert [(await client.get(path)).status for path in ("/health", "/metrics")] == [200, 200]


def test_log_record_is_one_logfmt_line_whatever_its_text():
    code = (
        "import logging, quakemesh.service; quakemesh.service.configure_logging();"
        r"""logging.getLogger('x').info('a\nlevel=ERROR "b"', extra={'roster_version': 7})"""
    )
    line = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stderr
    time_field, other_fields = line.split(" ", 1)
    assert re.fullmatch(r"time=[\d-]{10}T[\d:]{8}\.\d{3}Z", time_field)
    assert other_fields == r'level=INFO logger=x msg="a\nlevel=ERROR \"b\"" roster_version=7' + "\n"


@pytest.mark.parametrize(("member_count", "expected_status"), [(4, 200), (5, 503)])
async def test_first_roster_is_overdue_once_a_committee_has_enrolled(
    organizer, monkeypatch, member_count, expected_status
):
    monkeypatch.setattr("quakemesh.administration.monitoring._PUBLICATION_DURATION_S_MAX", 0)
    organizer.register_members(*NODE_IDS[:member_count])
    await asyncio.sleep(2 * organizer.network.settings.registrar.publication_interval_s)
    add_monitoring(app := web.Application(), organizer.network)
    async with TestClient(TestServer(app)) as client:
        assert (await client.get("/health")).status == expected_status
