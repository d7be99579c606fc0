"""The rule on clear-text tokens, behind nginx. The addresses exist only in the test's network namespace."""

import asyncio
import contextlib
import json
import sys

import pytest
import trustme

from quakemesh.formats.toml_file import write_toml
from support.catalog.network import OPERATOR_TOKEN, Network
from support.gateway.https_proxy import NGINX
from support.nat.namespaces import Namespace, find_missing_requirement
from support.processes import COMMAND
from support.waiting import wait_until

PUBLIC, PRIVATE = "11.0.0.1", "10.0.0.2"
SET_SCHEME = "proxy_set_header X-Forwarded-Proto $scheme;"
APPEND_SCHEME = 'proxy_set_header X-Forwarded-Proto "$http_x_forwarded_proto, $scheme";'
# Each proxy takes HTTP on its port, and HTTPS on the next.
LOCAL, REMOTE, ACROSS_INTERNET, WITHOUT_SCHEME, APPENDING, CHAINED, CLEAR_TEXT_EDGE, BARE = range(80, 96, 2)
PUBLIC_EDGE = 96
CLIENT_SCRIPT = """
import http.client, json, ssl, sys
for source, port, is_https, headers in json.load(sys.stdin):
    options = {"context": ssl.create_default_context(cafile=sys.argv[1])} if is_https else {}
    connect = http.client.HTTPSConnection if is_https else http.client.HTTPConnection
    connection = connect("127.0.0.1", port, source_address=(source, 0), **options)
    try:
        connection.request("GET", "/console/nodes", headers=headers)
        print(connection.getresponse().status)
    except ConnectionError:
        print(0)
"""


def write_nginx_config(directory, catalog_url):
    authority, target = trustme.CA(), f"proxy_pass {catalog_url};"
    authority.cert_pem.write_to_path(directory / "authority.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(directory / "proxy.pem")
    proxies = {
        LOCAL: f"{target} {SET_SCHEME}",
        REMOTE: f"{target} {SET_SCHEME} proxy_bind {PRIVATE};",
        ACROSS_INTERNET: f"{target} {SET_SCHEME} proxy_bind {PUBLIC};",
        WITHOUT_SCHEME: target,
        APPENDING: f"{target} {APPEND_SCHEME}",
        CHAINED: f"proxy_pass https://127.0.0.1:{APPENDING + 1}; {SET_SCHEME}",
        PUBLIC_EDGE: f"proxy_pass https://127.0.0.1:{APPENDING + 1}; {SET_SCHEME} proxy_bind {PUBLIC};",
        CLEAR_TEXT_EDGE: f"proxy_pass http://127.0.0.1:{WITHOUT_SCHEME}; {SET_SCHEME} proxy_bind {PUBLIC};",
    }
    servers = "".join(
        f"server {{ listen {port}; listen {port + 1} ssl; location / {{ {directives} "
        "proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; } }"
        for port, directives in proxies.items()
    )
    servers += f"server {{ listen {BARE}; location / {{ {target} }} }}"
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} "
        f"http {{ access_log off; ssl_certificate proxy.pem; ssl_certificate_key proxy.pem; {servers} }}"
    )


@pytest.mark.parametrize(
    "is_hop_hidden",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="no header reports the clear-text hop", raises=AssertionError, strict=True
            ),
        ),
    ],
)
async def test_token_is_accepted_only_if_no_hop_exposes_it(tmp_path, is_hop_hidden):
    if reason := find_missing_requirement() or (NGINX is None and "nginx is not installed"):
        pytest.skip(reason)
    network = Network(tmp_path)
    write_toml(tmp_path / "catalog.toml", network.config)
    write_nginx_config(tmp_path, network.url)
    plain = {"Authorization": f"Bearer {OPERATOR_TOKEN}"}
    forged = plain | {"X-Forwarded-Proto": "https", "X-Forwarded-For": PRIVATE}
    accepted = [
        (PRIVATE, LOCAL, False, plain),
        *((PUBLIC, port + 1, True, plain) for port in (LOCAL, REMOTE, CHAINED, PUBLIC_EDGE)),
    ]
    refused = [
        *((PUBLIC, port, False, plain) for port in (LOCAL, REMOTE, WITHOUT_SCHEME, CHAINED, PUBLIC_EDGE)),
        *((PUBLIC, port, False, forged) for port in (network.config.port, LOCAL, APPENDING)),
        *((PUBLIC, port + 1, True, plain) for port in (ACROSS_INTERNET, CLEAR_TEXT_EDGE)),
    ]
    if is_hop_hidden:
        refused = [(PUBLIC, BARE, False, plain)]

    async def fetch_statuses():
        command = (sys.executable, "-c", CLIENT_SCRIPT, tmp_path / "authority.pem")
        output = await asyncio.to_thread(
            host.run_command, *command, standard_input=json.dumps(accepted + refused)
        )
        statuses = list(map(int, output.split()))
        return statuses[0] == 200 and statuses

    async with contextlib.AsyncExitStack() as stack:
        host = Namespace(stack)
        host.configure_interfaces(*(f"address add {address}/32 dev lo" for address in (PUBLIC, PRIVATE)))
        await host.start_process(NGINX, "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr")
        await host.start_process(*COMMAND, "catalog", "--config", tmp_path / "catalog.toml")
        assert await wait_until(fetch_statuses) == [200] * len(accepted) + [403] * len(refused)
