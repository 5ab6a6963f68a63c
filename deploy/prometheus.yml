# An example for Prometheus. Put alerts.yml beside it, and name every gateway's `http` address.
# `kestrel up` serves on these two unless they are taken.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  # The alerts and the dashboard need this name.
  - job_name: kestrel
    static_configs:
      - targets: ["127.0.0.1:7400", "127.0.0.1:7402"]
    # Off loopback a gateway serves HTTPS. Save the cluster file's `authority` to a file, and add:
    # scheme: https
    # tls_config: { ca_file: /etc/prometheus/kestrel-authority.pem }

  # Each feeder's `--health` address.
  - job_name: kestrel-feeder
    static_configs:
      - targets: ["127.0.0.1:7390"]
