"""Behind nginx under a path prefix, `gerrow cancel` exits with 0, "it will never execute", for a release that then
executes.

Steps: two releases, `f8/drop` and `/f8/drop`, are open while the cargo actuator pauses. Run `gerrow cancel /f8/drop`
through nginx.
With --control the second ID is `f9/drop`.

Promise: CLI-1.

The cause and the fix are in journal/bug-129-command-line-cancels-other-command.md.
"""

import os
import signal
import subprocess
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, add_operator, isolate_process, send_authorized, start_fleet

from fleet import HTTP_PORT, run_main


def test_cancel(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host, token = fleet.gateway_hosts[0], add_operator(fleet, "pilot", "hazardous")
        paths = " ".join(f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (fleet.root / "nginx.conf").write_text(
            f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths} "
            f"server {{ listen 127.0.0.1:8200; location /gerrow/ {{ proxy_pass http://{host}:{HTTP_PORT}/; }} }} }}"
        )
        fleet.exit_stack.callback(
            subprocess.Popen(["nginx", "-p", fleet.root, "-c", "nginx.conf", "-e", "stderr"]).kill
        )
        time.sleep(1)
        chosen_id, pid = (
            "f9/drop" if IS_CONTROL else "/f8/drop",
            fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo"),
        )
        os.kill(pid, signal.SIGSTOP)
        for command_id in ("f8/drop", chosen_id):
            status, reply = send_authorized(
                host, token, "POST", "/v1/aircraft/0/commands", {"id": command_id, "action": "release-cargo"}
            )
            require_setup(status == 200, f"the submission got {status} {reply}")
        cancel = subprocess.Popen(
            [binary, "cancel", chosen_id, "--gateway", "http://127.0.0.1:8200/gerrow", "--token", token]
        )
        time.sleep(0.4)
        os.kill(pid, signal.SIGCONT)
        exit_code = cancel.wait()
        time.sleep(4)
        states = {
            command["id"]: command["state"]
            for command in send_authorized(host, token, "GET", "/v1/commands")[1]["commands"]
        }
        print(exit_code, states)
        return (
            f"cancel {chosen_id} exited with 0, and the states are {states}"
            if exit_code == 0 and states[chosen_id] == ("executed")
            else None
        )


run_main(test_cancel)
