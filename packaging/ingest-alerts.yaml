# Prometheus alert rules for hitless ingest. docs/ingest.md says what to do about each.
# HitlessIngestDown expects the scrape job to be named hitless-ingest.
groups:
  - name: hitless-ingest
    rules:
      - alert: HitlessIngestDown
        expr: up{job="hitless-ingest"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ingest {{ $labels.instance }} does not answer"
      - alert: HitlessFeedLosing
        expr: increase(hitless_ingest_spoilt_groups_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} of {{ $labels.channel }} has left groups to its standby"
      - alert: HitlessSendersRefused
        # A stranger's one attempt is no news. An encoder tries again and again.
        expr: rate(hitless_ingest_refusals_total{reason!="empty"}[1m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing senders as {{ $labels.reason }}"
      - alert: HitlessSoundUnplayable
        expr: hitless_ingest_unplayable_tracks > 0
        for: 1m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.source }} of {{ $labels.channel }} has sound that most browsers can't play"
