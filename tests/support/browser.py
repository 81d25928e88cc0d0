"""Chromium, for the tests of pages."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright


@pytest.fixture
def page():
    """A page that fails the test on a script error or a violation of the content security policy."""
    expect.set_options(timeout=30_000)
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(timezone_id="Asia/Tokyo", has_touch=True)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
        yield page
        browser.close()
    assert not errors


def count_overflowing_elements(page):
    script = "elements => elements.filter(element => element.scrollWidth > element.clientWidth).length"
    return page.locator("html, .card, .scroll").evaluate_all(script)
