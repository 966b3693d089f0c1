# Scrapes `kahn watch --token-file token`. One server is enough for a cluster of any size.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kahn
    static_configs:
      - targets: ["127.0.0.1:7700"]
    authorization:
      credentials_file: token
