"""The HTTP routes of the demo's controls, which the catalog serves to the console."""

import time

from aiohttp import web

from quakemesh.catalog.operators import require_operator
from quakemesh.simulation.cluster.controls import CONTROLS, INJECTION_DELAY_S, choose_bus
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.records import Control


def build_control_routes(host: Host) -> list[web.RouteDef]:
    async def list_controls(_request: web.Request) -> web.Response:
        return web.json_response([{"name": name, "label": label} for name, (label, _) in CONTROLS.items()])

    async def submit_control(request: web.Request) -> web.Response:
        await require_operator(request)
        name = request.match_info["name"]
        if name not in CONTROLS:
            raise web.HTTPNotFound(text=f"expected one of the controls {', '.join(CONTROLS)}")
        host.pipe.write_record(Control(host.plan.catalog, time.time(), name))
        bus = _start_bus(host) if name == "bus" else None
        return web.json_response({"message": CONTROLS[name][1], "bus": bus})

    return [web.get("/demo/controls", list_controls), web.post("/demo/controls/{name}", submit_control)]


def _start_bus(host: Host) -> dict[str, object]:
    start_time = host.state.start_time
    bus = choose_bus(host.plan.settings, max(time.time() - start_time, 0.0) + INJECTION_DELAY_S)
    host.state.injected_burst_times_s.append_time(bus.start_time)
    return {"time": start_time + bus.start_time, "node_indexes": bus.node_indexes}
