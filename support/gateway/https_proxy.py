"""nginx with TLS and HTTP/2, and otherwise with its default buffering and limits."""

import contextlib
import shutil
import subprocess

import trustme

from support.ports import find_free_port
from support.waiting import wait_for_port

NGINX = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")

_CONFIG = """
{main_directives}
daemon off; pid nginx.pid; error_log stderr;
events {{}}
http {{
  {http_directives}
  access_log off;
  server {{
    listen 127.0.0.1:{port} ssl http2 reuseport;
    ssl_certificate proxy.pem; ssl_certificate_key proxy.pem; ssl_protocols TLSv1.3;
    location / {{ {location_directives} }}
  }}
}}
"""


@contextlib.asynccontextmanager
async def run_nginx(directory, **directives):
    """Yield the server's URL and the file of the certificate authority that its clients must trust."""
    authority, authority_file, port = trustme.CA(), directory / "authority.pem", find_free_port()
    authority.cert_pem.write_to_path(authority_file)
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(directory / "proxy.pem")
    (directory / "nginx.conf").write_text(_CONFIG.format(port=port, **directives))
    with subprocess.Popen([NGINX, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            await wait_for_port(port)
            yield f"https://127.0.0.1:{port}", str(authority_file)
        finally:
            process.terminate()


def run_https_proxy(directory, backend_port):
    location_directives = f"""
        proxy_pass http://127.0.0.1:{backend_port}; proxy_http_version 1.1;
        proxy_set_header Client-Connection "$server_protocol $connection";
    """
    return run_nginx(
        directory,
        main_directives="master_process off;",
        http_directives="",
        location_directives=location_directives,
    )
