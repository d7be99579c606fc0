"""How a node's upgrade agent asks the catalog for permission to restart, and reports the result.

The exchange is encrypted as an upload is. The catalog only schedules: it cannot sign a release.
"""

from typing import Annotated

import msgspec

from quakemesh.protocol.catalog_requests import Endpoint
from quakemesh.protocol.health import FAILURE_LENGTH_MAX
from quakemesh.protocol.picks import SafeInteger

RELEASES_PATH = "/v1/releases"
LEASE_S = 3600.0
"""Longer than an agent's timeouts for an installation and a trial together."""

Release = Annotated[
    str,
    msgspec.Meta(
        pattern=r"\A[0-9]+(\.[0-9]+)*((a|b|rc)[0-9]+)?(\.post[0-9]+)?(\.dev[0-9]+)?\Z", max_length=64
    ),
]
"""A normalized public version of PEP 440, which is also a safe directory name."""


class Lease(msgspec.Struct, frozen=True):
    """Permission to restart with `release`, or with the node's previous release if that is None."""

    lease_id: SafeInteger
    release: Release | None


class LeaseResult(msgspec.Struct, frozen=True):
    lease_id: SafeInteger
    failure: Annotated[str, msgspec.Meta(max_length=FAILURE_LENGTH_MAX, pattern=r"\A[ -~]*\Z")] | None
    is_retryable: bool = False
    """The failure says nothing about the release, which the node never tried."""
    is_installation_failure: bool = False
    """If another node has installed the release, the cause may be this node's disk or connection."""


class RolloutReport(msgspec.Struct, frozen=True):
    """With a `result` it returns a lease, and without one it asks for a lease."""

    release: Release
    is_healthy: bool = False
    result: LeaseResult | None = None


class RolloutResponse(msgspec.Struct, frozen=True):
    lease: Lease | None


ROLLOUT = Endpoint("rollout report", "/v1/rollout", RolloutReport, RolloutResponse)
