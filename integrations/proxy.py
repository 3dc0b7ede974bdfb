"""Runs nginx on loopback as a reverse proxy in front of a gateway."""

import contextlib
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from fleet import find_free_ports, wait_until


@dataclass(frozen=True)
class Proxy:
    url: str
    pid: int


@contextlib.contextmanager
def run_proxy(
    directory: Path, upstream_url: str, *, use_tls: bool, path_prefix: str = "", directives: str = ""
) -> Iterator[Proxy]:
    """Creates `directory`. With `use_tls`, it gets the self-signed `certificate.pem`."""
    executable = shutil.which("nginx", path=f"{os.environ['PATH']}:/usr/sbin")
    if not executable:
        raise FileNotFoundError("nginx is not on PATH or in /usr/sbin; install it")
    directory.mkdir()
    port = find_free_ports(socket.SOCK_STREAM, 1)
    listener = f"listen 127.0.0.1:{port}"
    if use_tls:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy"
        command += " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem"
        subprocess.run(command.split(), cwd=directory, check=True)
        listener += " ssl; ssl_certificate certificate.pem; ssl_certificate_key key.pem"
    temporary_paths = (f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid;
        events {{}}
        http {{
            access_log off; {" ".join(temporary_paths)}
            server {{ {listener}; location {path_prefix}/ {{ proxy_pass {upstream_url}/; {directives} }} }}
        }}
    """)
    with subprocess.Popen([executable, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", port)), "nginx accepts connections").close()
            yield Proxy(f"{'https' if use_tls else 'http'}://127.0.0.1:{port}{path_prefix}", process.pid)
        finally:
            process.kill()
