# Scrapes a job that runs on this machine with `--set metrics.port=9464`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: ltps
    static_configs:
      - targets: ["127.0.0.1:9464"]
