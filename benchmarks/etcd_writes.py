#!/usr/bin/env python3
"""Prints how many durable writes a second three etcd members make under `etcdctl check perf`. A command needs two.

unshare --net sh -c 'ip link set lo up && benchmarks/etcd_writes.py'
"""

import contextlib
import json
import subprocess
import tempfile
import time

HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
CONTROL_COMMAND = ["etcdctl", "--endpoints=" + ",".join(f"{host}:2379" for host in HOSTS), "--command-timeout=20s"]
WARM_UP_S = 4
DURATION_S = 10


def read_revision() -> int:
    reply = subprocess.check_output([*CONTROL_COMMAND, "put", "probe", "1", "--write-out=json"])
    return int(json.loads(reply)["header"]["revision"])


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as exit_stack:

        def start_process(*command: str) -> None:
            process = subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            exit_stack.enter_context(process)
            exit_stack.callback(process.kill)

        cluster = ",".join(f"{host}=http://{host}:2380" for host in HOSTS)
        for host in HOSTS:
            ports = {
                "listen-peer": 2380,
                "initial-advertise-peer": 2380,
                "listen-client": 2379,
                "advertise-client": 2379,
            }
            options = [f"--{name}-urls=http://{host}:{port}" for name, port in ports.items()]
            start_process("etcd", f"--name={host}", f"--initial-cluster={cluster}", *options)
        read_revision()
        start_process(*CONTROL_COMMAND, "check", "perf", "--load=xl")
        time.sleep(WARM_UP_S)
        first_revision, start_s = read_revision(), time.monotonic()
        time.sleep(DURATION_S)
        print(
            json.dumps({"etcd_writes_per_s": round((read_revision() - first_revision) / (time.monotonic() - start_s))})
        )


if __name__ == "__main__":
    main()
