"""A tab shows a release as `rejected`, "Not sent", although its duplicate has executed it with no further press.

Steps: open the console through a TCP proxy that holds the body of the first POST for 2.2 s. Confirm Release cargo, and
duplicate the tab while it is `sending`. Close the duplicate, and reload the first tab. Control: no duplicate.
Promises: CON-1; docs/console.md, `rejected`: "The gateway did not store the request".
"""

import contextlib
import socket
import threading
import time

from console_browser import IS_CONTROL, Browser, Page, list_commands, open_view, start_console
from deployment import require_setup

from fleet import HTTP_PORT, run_main, wait_until

delays_s = [2.2]


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and delays_s:
                head, separator, data = data.partition(b"\r\n\r\n")
                target.sendall(head + separator)
                time.sleep(delays_s.pop())
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve_proxy(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def duplicate_tab(browser: Browser, page: Page) -> Page:
    """`window.open` copies sessionStorage, as the browser's Duplicate does."""
    page.call("Runtime.evaluate", expression="void window.open(location.href)", userGesture=True)

    def find_target() -> str | None:
        return next(
            (
                target["targetId"]
                for target in browser.call("Target.getTargets")["targetInfos"]
                if target.get("openerId") == page.target
            ),
            None,
        )

    copy = Page.__new__(Page)
    copy.browser, copy.target = browser, require_setup(wait_until(find_target, 5), "no second tab")
    copy.session = browser.call("Target.attachToTarget", targetId=copy.target, flatten=True)["sessionId"]
    copy.wait_for(".plot")
    return copy


def test_duplicated_tab(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        listener = socket.create_server((fleet.ip, HTTP_PORT + 1))
        threading.Thread(target=serve_proxy, args=(listener, fleet.ip), daemon=True).start()
        page = open_view(fleet, browser, url=f"http://{fleet.ip}:{HTTP_PORT + 1}/")
        page.send_hazard("release-cargo")
        duplicate = None if IS_CONTROL else duplicate_tab(browser, page)
        time.sleep(4)
        if duplicate:
            browser.call("Target.closeTarget", targetId=duplicate.target)
        page.call("Page.reload")
        time.sleep(3)
        outcomes, states = page.list_outcomes(), {c["id"]: c["state"] for c in list_commands(fleet)}
        summary = f"{fleet.physics.count_releases()} release; the gateway has {states}; the page shows {outcomes}"
        print(summary)
        is_wrong = any(states.get(o.split()[4]) == "executed" and not o.startswith("executed") for o in outcomes)
        return summary if is_wrong else None


run_main(test_duplicated_tab)
