"""Gateways in failure domains, each of which lists all of them."""

from quakemesh.gateway.config import DomainConfig, PageConfig
from support.ports import find_free_port


async def start_domains(start_gateway, **gateway_counts):
    """Return the gateways by the name of their domain."""
    ports = {name: [find_free_port() for _ in range(count)] for name, count in gateway_counts.items()}
    domains = tuple(
        DomainConfig(name, tuple(f"http://127.0.0.1:{port}" for port in items))
        for name, items in ports.items()
    )
    return {
        name: [
            await start_gateway(
                port=port, page=PageConfig(domain=domains, gateway_url=f"http://127.0.0.1:{port}")
            )
            for port in items
        ]
        for name, items in ports.items()
    }
