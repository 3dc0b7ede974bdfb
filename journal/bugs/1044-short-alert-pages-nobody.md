# A safe state between two scrapes paged nobody

An independent test paused two channels for 2.5 s, with Prometheus scraping every 5 s. Only a warning fired.

**Cause.** The example rules read only the current alert level.

**Fix.** `AircraftAlertUnacknowledged` pages while a stored alert is unacknowledged and `AircraftCritical` does not fire.

**Cost.** A page now lasts until an operator acknowledges the alert. That includes the safe state of a planned restart.

**Test.** A case in `prometheus-alerts.test.yml`.
