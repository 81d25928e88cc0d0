"""The dashboard and the HTML report, which share their charts."""
