import asyncio

import pytest

from quakemesh.administration.registrar import run_registrar
from support.administration.join import enable_join_page
from support.administration.organizer import is_healthy
from support.browser import page  # noqa: F401
from support.waiting import cancel_task, wait_until


@pytest.fixture
def settings():
    """Further lines of the `[join]` table. A test overrides them with `parametrize`."""
    return ""


@pytest.fixture
async def url(organizer, settings):
    """The join page of a running registrar."""
    url, network = enable_join_page(organizer.network, settings), organizer.network
    task = asyncio.create_task(run_registrar(network))
    await wait_until(lambda: is_healthy(network.settings.registrar.url))
    yield url
    await cancel_task(task)
