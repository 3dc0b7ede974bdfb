"""Behind nginx under a path prefix, Cancel on one command cancels another, and the chosen one executes.

Steps: nginx has `location /gerrow/ { proxy_pass http://GATEWAY/; }`, as in the project's browser tests. Two cargo
releases are open while the cargo actuator pauses: `f8/drop` and `/f8/drop`. Press Cancel in the row of `/f8/drop`.
Control: the second ID is `f9/drop`.
Promise: CON-3, the console works behind a proxy; an ID is any text, and a cancellation ends that command.
The cause and the fix are in journal/bug-071-cancel-hits-other-command.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, Page, get_url, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        token = subprocess.run(
            [
                binary,
                "token",
                "add",
                "pilot",
                "--rights",
                "hazardous",
                "--token-file",
                fleet.get_directory(0) / "tokens.json",
            ],
            capture_output=True,
            text=True,
            check=True,
        ).stdout.strip()
        paths = " ".join(f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (fleet.root / "nginx.conf").write_text(
            f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths} "
            f"server {{ listen 127.0.0.1:8200; location /gerrow/ {{ proxy_pass {get_url(fleet)}; }} }} }}"
        )
        nginx = subprocess.Popen(["nginx", "-p", fleet.root, "-c", "nginx.conf", "-e", "stderr"])
        try:
            time.sleep(1)
            page = Page(browser, "http://127.0.0.1:8200/gerrow/#/commands")
            page.wait_for("#token-dialog[open]")
            page.type_text("#token", token)
            page.press_enter()
            page.wait_for(".history")
            other, chosen = "f8/drop", "f9/drop" if IS_CONTROL else "/f8/drop"
            stop(fleet, "actuator:cargo")
            clients = {}
            for command_id in (other, chosen):
                clients[command_id] = subprocess.Popen(
                    [
                        binary,
                        "uplink",
                        "0",
                        "release-cargo",
                        "--yes",
                        f"--id={command_id}",
                        "--ttl-ms",
                        "30000",
                        "--gateway",
                        get_url(fleet).rstrip("/"),
                        "--token",
                        token,
                    ],
                    stdout=subprocess.PIPE,
                    text=True,
                )
                time.sleep(0.1)
            page.click(f'button[name=cancel][value="{chosen}"]')
            time.sleep(0.4)
            resume(fleet, "actuator:cargo")
            results = {name: client.communicate(timeout=40)[0].splitlines()[-1] for name, client in clients.items()}
            print(results, "error shown:", repr(page.read(".history > .alert")))
        finally:
            nginx.kill()
        if "cancelled" in results[other] or results[chosen].startswith("executed"):
            return f"Cancel on {chosen!r} left it {results[chosen].split(':')[0]}, and {other!r} {results[other]!r}"
        return None


run_main(test)
