"""What an operator does in the console."""

import contextlib
from collections.abc import Iterator

from playwright.sync_api import Locator, Page, expect


def open_aircraft(page: Page, url: str, aircraft: int = 0) -> None:
    page.goto(f"{url}/#/aircraft/{aircraft}")
    expect(page.locator("h1")).to_have_text(f"Aircraft {aircraft}flying")


def enter_text(page: Page, label: str, text: str) -> None:
    """Types `text` key by key, as a browser filters keys but not a pasted value, and presses Enter."""
    field = page.get_by_label(label)
    field.clear()
    field.press_sequentially(text)
    field.press("Enter")


def advance_stopped_clock(page: Page, duration_ms: int) -> None:
    page.evaluate(f"performance.now = (timeMs => () => timeMs)(performance.now() + {duration_ms})")


def get_release_button(page: Page) -> Locator:
    return page.locator("main").get_by_role("button", name="Release cargo")


def confirm_release(page: Page, aircraft: int, click_count: int = 1) -> str:
    """Returns the command ID that the confirmation shows."""
    return confirm_hazard(page, "Release cargo", aircraft, click_count)


def send_hazard(page: Page, label: str) -> str:
    """Presses the action's button in the view of aircraft 0, and confirms it."""
    page.locator("main").get_by_role("button", name=label).click()
    return confirm_hazard(page, label, 0)


def confirm_hazard(page: Page, label: str, aircraft: int, click_count: int = 1) -> str:
    dialog = page.get_by_role("dialog", name=f"{label} on aircraft {aircraft}?")
    dialog.get_by_role("textbox").fill(str(aircraft))
    command_id = dialog.locator("code").inner_text()
    with expect_dialog_close(page):
        dialog.get_by_role("button", name=label).click(click_count=click_count)
    return command_id


@contextlib.contextmanager
def expect_dialog_close(page: Page) -> Iterator[None]:
    """Waits for the `close` event, at which the console acts. Chromium dispatches it a frame after the input."""
    dialog = page.locator("#confirm-dialog")
    dialog.evaluate("""dialog => {
        dialog.dataset.isClosed = false;
        dialog.addEventListener("close", () => dialog.dataset.isClosed = true, {once: true});
    }""")
    yield
    expect(dialog).to_have_attribute("data-is-closed", "true")


def reload_page(page: Page) -> None:
    """The browser process can acknowledge an input before it learns the resulting URL. A script's reply comes after."""
    page.evaluate("location.href")
    page.reload()
