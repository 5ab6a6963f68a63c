# A market's name could break the metrics

**Found by** a review of the metrics against the source of their encoder.

**How it showed.** A market may be named `PIPE-6"`. As the label of the fund's position in it, that gave a line that is not OpenMetrics.
Prometheus drops a whole scrape for one such line, so all alerts but `GatewayDown` would go silent just as the fund takes a position over.

**Cause.** `prometheus-client` writes label values as they are.

**Fix.** The one function that writes labels escapes them.

**Test.** `a_markets_name_cannot_end_its_label`. It was not shown on a running venue.

**Cost.** None.
