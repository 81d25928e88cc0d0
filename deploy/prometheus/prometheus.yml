rule_files:
  - alerts.yml

scrape_configs:
  - job_name: streamscale
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: ca.pem  # from the cluster's credentials directory
    authorization:
      credentials_file: viewer-token  # the output of `streamscale dashboard --token`
    static_configs:
      - targets: ["controller-1.example:7340", "controller-2.example:7340"]
