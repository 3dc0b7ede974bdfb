"""With a full sessionStorage, a confirmed fuel cut stays `sending` and is never sent, with no message.

Steps: send one group setpoint that is refused. Fill the tab's storage with copies of that outcome, as repeated group
setpoints do, and reload. With --natural, send group setpoints to 100 aircraft until the storage is full, which takes
many minutes. Confirm Cut fuel valve. Control: the storage is only half full.
Promise: CON-1; B6, no command is lost.
See journal/bug-282-full-storage-blocks-commands.md.
"""

import sys
import time

from console_browser import IS_CONTROL, open_view, start_console

from fleet import run_main, wait_until

IS_NATURAL = "--natural" in sys.argv
GET_SIZE = "Object.entries(sessionStorage).flat().join('').length"
FILL_STORAGE = """(() => {
  const key = Object.keys(sessionStorage).find((key) => key.includes("/submissions/"));
  const outcome = JSON.parse(sessionStorage[key]).find(({ aircraft }) => aircraft === 1);
  const store = (count) => sessionStorage.setItem(key, JSON.stringify(Array.from({ length: count }, (_, index) => {
    const id = "console-" + index.toString(16).padStart(16, "0");
    return { ...outcome, request: { ...outcome.request, id }, outcome: { ...outcome.outcome, id } };
  })));
  let count = 0;
  for (let step = 1 << 14; step; step >>= 1) try { store(count + step); count += step; } catch {}
  store(count = Math.floor(count * %s));
  return count;
})()"""


def test_fuel_cut(binary: str) -> str | None:
    with start_console(binary, aircraft_count=100 if IS_NATURAL else 2) as (fleet, browser):
        page = open_view(fleet, browser, "#/")
        page.evaluate("addEventListener('unhandledrejection', (e) => window.failure = e.reason.name)")
        for aircraft in range(fleet.aircraft_count):
            body = {"id": f"slow-{aircraft}", "action": "set-airspeed", "value": 120}
            fleet.request("POST", f"/v1/aircraft/{aircraft}/commands", body)
        page.click("button[name=select]")
        page.click("details summary")
        for index in range(500 if IS_NATURAL else 1):
            # The envelope allows 9,000 m only from 135 m/s.
            page.set_value("set-altitude", 9000)
            page.click("#confirm-send")
            start_time = time.monotonic()
            time.sleep(0.5)
            wait_until(
                lambda: page.evaluate(
                    "window.failure || !/sending/.test(document.querySelector('.summaries').textContent)"
                ),
                120,
                0.3,
            )
            print(
                index + 1,
                "group setpoints:",
                page.evaluate(GET_SIZE),
                f"characters, {time.monotonic() - start_time:.1f} s",
                flush=True,
            )
            if page.evaluate("window.failure"):
                break
        page.evaluate("location.hash = '#/aircraft/0'")
        if not IS_NATURAL:
            print(page.evaluate(FILL_STORAGE % (0.5 if IS_CONTROL else 1)), "stored outcomes")
            page.call("Page.reload")
            time.sleep(2)
        actions = ["restart-engine", "release-cargo", "cut-fuel-valve"]
        for action in actions:
            page.send_hazard(action)
            time.sleep(2)
        time.sleep(12)
        states = [
            [c["state"] for c in fleet.request("GET", f"/v1/commands?action={a}")[1]["commands"]] for a in actions
        ]
        summary = (
            f"the gateway has {dict(zip(actions, states, strict=True))}; "
            f"the page shows {page.list_outcomes()[:3]}, "
            f"and the banner {page.read('#connection-error')!r}"
        )
        print(summary)
        return None if states[-1] == ["executed"] else summary


run_main(test_fuel_cut)
