"""A double click on Set executes the setpoint, and shows a red "Altitude not sent".

Steps: type 3200 and double-click Set. Control: one click.
Promise: CON-2 and console: Sending a command, such a message means that nothing was sent.
The cause and the fix are in journal/bug-078-double-click-not-sent.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        page.type_text("form[name=set-altitude] input", "3200")
        page.click("form[name=set-altitude] button", 1 if IS_CONTROL else 2)
        time.sleep(2)
        states, message = [command["state"] for command in list_commands(fleet)], page.read("#setpoint-error")
        return (
            None if states == ["executed"] and "not sent" not in message else f"commands {states}, message {message!r}"
        )


run_main(test)
