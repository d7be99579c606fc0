"""The error layout that all FDSN web services share."""

import time

from aiohttp import web
from aiohttp.typedefs import Handler

from quakemesh.formats.timestamps import format_time

SERVICE_VERSIONS = {
    "/fdsnws/event/1/": "1.2.0",
    "/fdsnws/dataselect/1/": "1.1.0",
    "/fdsnws/station/1/": "1.1.0",
}


def build_no_data_response(nodata: str) -> web.Response:
    """`nodata` is the status that the client asked for."""
    if nodata == "404":
        raise web.HTTPNotFound(text="no data match the query")
    return web.Response(status=204)


@web.middleware
async def format_fdsn_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPError as error:
        if (base_path := request.path.rpartition("/")[0] + "/") in SERVICE_VERSIONS:
            error.text = (
                f"Error {error.status}: {error.reason}\n\n{error.text}\n\n"
                f"Usage details are available from {base_path}application.wadl\n\n"
                f"Request:\n{request.raw_path.encode(errors='replace').decode()}\n\n"
                f"Request Submitted:\n{format_time(time.time())}\n\n"
                f"Service version:\n{SERVICE_VERSIONS[base_path]}\n"
            )
        raise
