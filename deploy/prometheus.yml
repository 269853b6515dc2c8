# For a Prometheus on the same machine. The alerts depend on the names of these jobs.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

# For a series for each region, add `metrics_path: /metrics/all` to a job. The alerts work with either page.
scrape_configs:
  - job_name: baton-server
    static_configs: [{ targets: ["127.0.0.1:9400"] }]
  - job_name: baton-recorder
    static_configs: [{ targets: ["127.0.0.1:9500"] }]
  - job_name: baton-gateway
    # Copies of the gateway's certificate.pem and view.token, beside this file. Only Prometheus may
    # be able to read the token.
    scheme: https
    tls_config: { ca_file: baton-certificate.pem }
    authorization: { credentials_file: baton-view.token }
    static_configs: [{ targets: ["127.0.0.1:8400"] }]
