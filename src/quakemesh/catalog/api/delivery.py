"""The intake of residents' receipts, and each event's delivery report."""

import time

import msgspec
from aiohttp import web

from quakemesh.catalog.api.events import EventParameters, require_event
from quakemesh.catalog.api.parameters import parse_parameters
from quakemesh.catalog.context import Catalog
from quakemesh.catalog.delivery_report import DeliveryReport, build_delivery_report
from quakemesh.catalog.operators import get_bearer_token, require_operator
from quakemesh.catalog.receipt_store import insert_resident_receipts
from quakemesh.catalog.shared_results import SharedResults
from quakemesh.member.receipt_intake import ReceiptIntake
from quakemesh.protocol.delivery_receipts import RECEIPTS_PATH, ResidentReceipt

_BATCH_SIZE_MAX = 1000
_CITY_CACHE_S = 15.0


def build_routes(catalog: Catalog) -> list[web.RouteDef]:
    async def store_receipts(receipts: list[ResidentReceipt]) -> frozenset[str]:
        return await catalog.write(insert_resident_receipts, receipts, time.time())

    async def get_report(request: web.Request) -> web.Response:
        is_operator = bool(get_bearer_token(request) and await require_operator(request))
        event = await require_event(catalog, parse_parameters(request, EventParameters).event_id)
        report = await reports.fetch_result(
            (event.event_id, is_operator),
            lambda: catalog.read(build_delivery_report, catalog.roster, event, is_operator),
        )
        return web.json_response(body=msgspec.json.encode(report), headers={"Cache-Control": "no-store"})

    reports = SharedResults[DeliveryReport](catalog, _CITY_CACHE_S)
    return [
        web.post(RECEIPTS_PATH, ReceiptIntake(store_receipts, _BATCH_SIZE_MAX).post_receipts),
        web.get("/v1/events/{event_id}/delivery", get_report),
    ]
