"""Tests and measurements of the web console in headless Chromium and Firefox."""
