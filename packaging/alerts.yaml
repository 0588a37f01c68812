# Prometheus alert rules for hitless. docs/deployment.md says what to do about each.
# HitlessRelayDown expects the scrape job to be named hitless.
groups:
  - name: hitless-channels
    rules:
      - alert: HitlessChannelOffAir
        expr: hitless_channels_off_air > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} channels are off the air, or have no picture, at {{ $labels.instance }}"
      # Every relay holds the same health records, so an alert that rests on them alone fires once for the mesh.
      - alert: HitlessTrackSilent
        expr: max without (instance) (hitless_channels_silent_track) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} channels have a track that no source supplies"
      - alert: HitlessStandbyMismatched
        expr: max without (instance) (hitless_channels_mismatched) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The sources of {{ $value }} channels differ in their tracks or formats"
      - alert: HitlessDeclarationContradicted
        expr: max without (instance) (hitless_channels_contradicted) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A source of {{ $value }} channels doesn't keep to the timing that it declares"
      - alert: HitlessNoStandby
        expr: hitless_channels_no_standby > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} channels have no working standby at {{ $labels.instance }}"
      - alert: HitlessSourceMissing
        expr: max without (instance) (hitless_channels_missing_source) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} channels lack a source that the line-up lists"
      - alert: HitlessSharedPath
        expr: hitless_channels_shared_path > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One relay or link carries both sources of {{ $value }} channels to {{ $labels.instance }}"
      - alert: HitlessSourcesMisaligned
        expr: hitless_channels_misaligned > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The sources of {{ $value }} channels disagree on group numbers at {{ $labels.instance }}"
      - alert: HitlessGroupsSkipped
        expr: increase(hitless_groups_skipped_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Viewers of {{ $labels.instance }} have missed groups"
      - alert: HitlessSwitchesSlow
        expr: increase(hitless_switch_hit_seconds_count[10m]) - ignoring (le) increase(hitless_switch_hit_seconds_bucket{le="0.9"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A switch at {{ $labels.instance }} delayed a group by over 900 ms"
      - alert: HitlessSwitchingOften
        expr: sum without (cause) (increase(hitless_switches_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has kept switching routes for half an hour"
  - name: hitless-relays
    rules:
      - alert: HitlessRelayDown
        expr: up{job="hitless"} == 0 or hitless_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: HitlessLinkDown
        expr: hitless_link_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $labels.peer }}"
      - alert: HitlessLinkFull
        expr: increase(hitless_groups_shed_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has dropped groups at a full link"
      - alert: HitlessLowHeadroom
        # Newcomers are refused at 0.1 to 0.2. One of a pair needs half of its room for its twin's viewers, and one of three a third.
        expr: hitless_headroom_ratio < 0.3 or hitless_headroom_ratio < 1 / (1 + (hitless_move_destinations > 0))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little room for a neighbour's viewers"
      - alert: HitlessViewersRefused
        expr: increase(hitless_viewers_refused_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is full, and refuses viewers"
      - alert: HitlessNameConflict
        expr: hitless_name_conflicts > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees two live relays with one name"
      - alert: HitlessReloadFailed
        expr: hitless_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't load its files, and would not start again"
      - alert: HitlessCertificateExpiring
        expr: hitless_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.use }} certificate of {{ $labels.instance }} expires within 14 days"
