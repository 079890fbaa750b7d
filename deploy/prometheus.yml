# A whole configuration for Prometheus. Put in your nodes, and keep alerts.yml beside it.

global:
  # The alerts count on these.
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

alerting:
  alertmanagers:
    - static_configs: [{ targets: ["localhost:9093"] }]

scrape_configs:
  - job_name: marrowgate
    static_configs:
      - targets: ["producer1.internal:7400", "producer2.internal:7400"]
        labels: { role: producer }
      - targets: ["follower1.internal:7400"]
