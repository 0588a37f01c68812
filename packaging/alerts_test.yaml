# promtool test rules packaging/alerts_test.yaml
rule_files: [alerts.yaml, ingest-alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a failover that mends itself, and a restart, alert nobody
    interval: 15s
    input_series:
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="no_standby"}', values: _ 1 1 stale}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="missing_source"}', values: _ 1 1 stale}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="shared_path"}', values: _ 1x8 stale}
      - {series: 'hitless_switches_total{instance="a",cause="silent"}', values: 0 40x200}
      - {series: 'hitless_switch_hit_seconds_count{instance="a"}', values: 0 40x200}
      - {series: 'hitless_switch_hit_seconds_bucket{instance="a",le="0.9"}', values: 0 40x200}
      - {series: 'hitless_link_up{instance="a",peer="b"}', values: 1 0 0 1x200}
      - {series: 'up{job="hitless",instance="b"}', values: 1 0 0 1x200}
      - {series: 'hitless_headroom_ratio{instance="a"}', values: 0.5x200}
      - {series: 'hitless_certificate_expiry_timestamp_seconds{instance="a",use="mesh"}', values: 2000000x200}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[45m])
        eval_time: 45m
        exp_samples: []
  - name: each lasting trouble fires its alert
    interval: 1m
    input_series:
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="off_air"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="no_standby"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="missing_source"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="b",channel="news",risk="missing_source"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="silent_track"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="blank"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="mismatched"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="b",channel="news",risk="mismatched"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="contradicted"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="slate_failed"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="shared_path"}', values: 1x40}
      - {series: 'hitless_channel_risk{instance="a",channel="news",risk="misaligned"}', values: 1x40}
      - {series: 'hitless_groups_skipped_total{instance="a"}', values: 0+1x40}
      - {series: 'hitless_groups_shed_total{instance="a"}', values: 0+1x40}
      - {series: 'hitless_switches_total{instance="a",cause="late"}', values: 0+1x40}
      - {series: 'hitless_switch_hit_seconds_count{instance="a"}', values: 0+1x40}
      - {series: 'hitless_switch_hit_seconds_bucket{instance="a",le="0.9"}', values: 0x40}
      - {series: 'hitless_ready{instance="a"}', values: 0x40}
      - {series: 'hitless_link_up{instance="a",peer="b"}', values: 0x40}
      - {series: 'hitless_headroom_ratio{instance="a"}', values: 0.1x40}
      - {series: 'hitless_viewers_refused_total{instance="a"}', values: 0+5x40}
      - {series: 'hitless_name_conflicts{instance="a"}', values: 1x40}
      - {series: 'hitless_reload_failed{instance="a"}', values: 1x40}
      - {series: 'hitless_certificate_expiry_timestamp_seconds{instance="a",use="mesh"}', values: 86400x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: "{}", value: 21}]
    alert_rule_test:
      - alertname: HitlessNoStandby
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, channel: news}
            exp_annotations: {summary: "news has no working standby (relays that see it: 1)"}
      - alertname: HitlessSourceMissing
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, channel: news}
            exp_annotations: {summary: "news lacks a source that the line-up lists (relays that see it: 2)"}
      - alertname: HitlessStandbyMismatched
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, channel: news}
            exp_annotations: {summary: "news has sources that differ in their tracks or formats (relays that see it: 2)"}
  - name: freezes alert when they are many for the audience
    interval: 1m
    input_series:
      - {series: 'hitless_player_freezes_total{instance="a",channel="news"}', values: 0+10x5}
      - {series: 'hitless_channel_viewers{instance="a",channel="news",protocol="hls"}', values: 100x5}
      - {series: 'hitless_player_freezes_total{instance="a",channel="sport"}', values: 0+10x5}
      - {series: 'hitless_channel_viewers{instance="a",channel="sport",protocol="hls"}', values: 10000x5}
    alert_rule_test:
      - alertname: HitlessPlayersFreeze
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, channel: news}
            exp_annotations: {summary: "Players of news report freezes"}
  - name: little room warns before viewers are refused
    interval: 1m
    input_series:
      - {series: 'hitless_headroom_ratio{instance="edge"}', values: 0.25x10}
      - {series: 'hitless_headroom_ratio{instance="gateway"}', values: 0.5x10}
    alert_rule_test:
      - alertname: HitlessLowHeadroom
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: edge}
            exp_annotations: {summary: "edge has little room for a neighbour's viewers"}
  - name: so do few free seats, though movers have room
    interval: 1m
    input_series:
      - {series: 'hitless_subscriptions{instance="edge"}', values: 90x10}
      - {series: 'hitless_seats{instance="edge"}', values: 100x10}
      - {series: 'hitless_subscriptions{instance="waiting"}', values: 5x10}
      - {series: 'hitless_seats{instance="waiting"}', values: 0x10}
    alert_rule_test:
      - alertname: HitlessLowHeadroom
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: edge}
            exp_annotations: {summary: "edge has little room for a neighbour's viewers"}
  - name: a relay of a small site needs more room
    interval: 1m
    input_series:
      - {series: 'hitless_headroom_ratio{instance="one of two"}', values: 0.45x10}
      - {series: 'hitless_move_destinations{instance="one of two"}', values: 1x10}
      - {series: 'hitless_headroom_ratio{instance="one of three"}', values: 0.45x10}
      - {series: 'hitless_move_destinations{instance="one of three"}', values: 2x10}
      - {series: 'hitless_headroom_ratio{instance="alone"}', values: 0.45x10}
      - {series: 'hitless_move_destinations{instance="alone"}', values: 0x10}
    alert_rule_test:
      - alertname: HitlessLowHeadroom
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: one of two}
            exp_annotations: {summary: "one of two has little room for a neighbour's viewers"}
  - name: an ingest warns of a lossy feed and of an encoder that it keeps refusing, but not of one attempt
    interval: 15s
    input_series:
      - {series: 'hitless_ingest_spoilt_groups_total{channel="tv",source="main"}', values: 0x30 1x10}
      - {series: 'hitless_ingest_refusals_total{instance="a",reason="unauthorized"}', values: 0+3x40}
      - {series: 'hitless_ingest_refusals_total{instance="a",reason="empty"}', values: 0+3x40}
      - {series: 'hitless_ingest_refusals_total{instance="a",reason="malformed"}', values: 0x38 1x2}
    alert_rule_test:
      - alertname: HitlessFeedLosing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, channel: tv, source: main}
            exp_annotations: {summary: main of tv has left groups to its standby}
      - alertname: HitlessSendersRefused
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, reason: unauthorized}
            exp_annotations: {summary: a keeps refusing senders as unauthorized}
  - name: a token that two relays tell of raises one alert
    interval: 1m
    input_series:
      - {series: 'hitless_token_expiry_timestamp_seconds{instance="a",token="K7",subject="main"}', values: 86400x10}
      - {series: 'hitless_token_expiry_timestamp_seconds{instance="b",token="K7",subject="main"}', values: 86400x10}
    alert_rule_test:
      - alertname: HitlessTokenExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, token: K7, subject: main}
            exp_annotations: {summary: "The token K7 (main) of a source or a service expires at 1970-01-02 00:00:00 +0000 UTC"}
  - name: a take raises one alert once it has stood for six hours
    interval: 1m
    input_series:
      - {series: 'hitless_take_timestamp_seconds{instance="a",channel="tv",source="backup"}', values: 0x420}
      - {series: 'hitless_take_timestamp_seconds{instance="b",channel="tv",source="backup"}', values: 0x420}
    alert_rule_test:
      - {alertname: HitlessTakeStanding, eval_time: 5h}
      - alertname: HitlessTakeStanding
        eval_time: 7h
        exp_alerts:
          - exp_labels: {severity: warning, channel: tv, source: backup}
            exp_annotations: {summary: backup of tv was taken 7h 0m 0s ago}
  - name: a recorder that saves nothing raises an alert, but not for a moment's trouble
    interval: 15s
    input_series:
      - {series: 'hitless_record_failing{instance="a",channel="tv"}', values: 0 1 0 1x10}
    alert_rule_test:
      - {alertname: HitlessRecorderFailing, eval_time: 1m}
      - alertname: HitlessRecorderFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, channel: tv}
            exp_annotations: {summary: "a can't record tv"}
