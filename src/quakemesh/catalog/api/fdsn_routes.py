"""The routes with which every FDSN web service describes itself."""

from aiohttp import web

from quakemesh.catalog.api.fdsn_errors import SERVICE_VERSIONS
from quakemesh.catalog.api.fdsn_parameters import encode_wadl
from quakemesh.catalog.api.parameters import Parameters
from quakemesh.catalog.private_channel import build_client_url


def build_service_routes(
    base_path: str, parameters_types: list[type[Parameters]], other_paths: list[str]
) -> web.RouteTableDef:
    """Return a table with `version` and `application.wadl`. The service adds `query` and `other_paths`."""
    routes = web.RouteTableDef()

    @routes.get(base_path + "version")
    async def get_version(_request: web.Request) -> web.Response:
        return web.Response(text=SERVICE_VERSIONS[base_path])

    @routes.get(base_path + "application.wadl")
    async def get_wadl(request: web.Request) -> web.Response:
        body = encode_wadl(str(build_client_url(request).with_path(base_path)), parameters_types, other_paths)
        return web.Response(body=body, content_type="application/xml")

    return routes
