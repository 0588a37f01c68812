# Prometheus alert rules for hitless. docs/runbook.md says what to do about each.
# HitlessRelayDown expects the scrape job to be named hitless.
groups:
  - name: hitless-channels
    rules:
      # A risk fires once for each channel, however many relays see it.
      - alert: HitlessChannelOffAir
        expr: count without (instance, risk) (hitless_channel_risk{risk="off_air"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} is off the air, or has no picture (relays that see it: {{ $value }})"
      - alert: HitlessTrackSilent
        expr: count without (instance, risk) (hitless_channel_risk{risk="silent_track"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} has a track that no source supplies (relays that see it: {{ $value }})"
      - alert: HitlessSourceBlank
        expr: count without (instance, risk) (hitless_channel_risk{risk="blank"})
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.channel }} has a source that is black, frozen or silent (relays that see it: {{ $value }})"
      - alert: HitlessStandbyMismatched
        expr: count without (instance, risk) (hitless_channel_risk{risk="mismatched"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} has sources that differ in their tracks or formats (relays that see it: {{ $value }})"
      - alert: HitlessSlateFailed
        expr: count without (instance, risk) (hitless_channel_risk{risk="slate_failed"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} shows its programme, because the slate that was taken has failed (relays that see it: {{ $value }})"
      - alert: HitlessDeclarationContradicted
        expr: count without (instance, risk) (hitless_channel_risk{risk="contradicted"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.channel }} has a source that doesn't keep to the timing that it declares (relays that see it: {{ $value }})"
      - alert: HitlessNoStandby
        expr: count without (instance, risk) (hitless_channel_risk{risk="no_standby"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} has no working standby (relays that see it: {{ $value }})"
      - alert: HitlessSourceMissing
        expr: count without (instance, risk) (hitless_channel_risk{risk="missing_source"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.channel }} lacks a source that the line-up lists (relays that see it: {{ $value }})"
      - alert: HitlessSharedPath
        expr: count without (instance, risk) (hitless_channel_risk{risk="shared_path"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.channel }} has one relay or link that carries both its sources (relays that see it: {{ $value }})"
      - alert: HitlessSourcesMisaligned
        expr: count without (instance, risk) (hitless_channel_risk{risk="misaligned"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.channel }} has sources that disagree on group numbers (relays that see it: {{ $value }})"
      # A take outlasts its programme, and holds a source on the air even when that is black.
      - alert: HitlessTakeStanding
        expr: time() - max without (instance) (hitless_take_timestamp_seconds) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} of {{ $labels.channel }} was taken {{ $value | humanizeDuration }} ago"
      - alert: HitlessGroupsSkipped
        expr: increase(hitless_groups_skipped_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Viewers of {{ $labels.instance }} have missed groups"
      # Some viewers always freeze on their own lines, so this takes five, and one in twenty.
      - alert: HitlessPlayersFreeze
        expr: sum by (channel) (increase(hitless_player_freezes_total[2m])) >= clamp_min(sum by (channel) (max_over_time(hitless_channel_viewers[2m])) / 20, 5)
        labels: {severity: warning}
        annotations:
          summary: "Players of {{ $labels.channel }} report freezes"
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
        # Newcomers are refused once the seats are taken. One of a pair needs half of its room for its twin's viewers, and one of three a third.
        expr: hitless_headroom_ratio < 0.3 or hitless_headroom_ratio < 1 / (1 + (hitless_move_destinations > 0)) or hitless_subscriptions > 0.85 * (hitless_seats > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little room for a neighbour's viewers"
      - alert: HitlessEgressTooHigh
        expr: hitless_port_below_egress == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} finds its port much slower than its egress setting"
      - alert: HitlessClientGivesWay
        expr: hitless_client_gives_way == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of room, and one address has to give way"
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
      - alert: HitlessMeshFilesDiffer
        expr: hitless_differing_mesh_files > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} and another relay have different mesh files"
      - alert: HitlessReloadFailed
        expr: hitless_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't load its files, and would not start again"
      - alert: HitlessRecorderFailing
        expr: hitless_record_failing == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can't record {{ $labels.channel }}"
      - alert: HitlessCertificateExpiring
        expr: hitless_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.use }} certificate of {{ $labels.instance }} expires within 14 days"
      # Scrape the recorders and outputs too, since only they know their own tokens.
      - alert: HitlessTokenExpiring
        expr: min by (token, subject) (hitless_token_expiry_timestamp_seconds)
        labels: {severity: warning}
        annotations:
          summary: "The token {{ $labels.token }} ({{ $labels.subject }}) of a source or a service expires at {{ $value | humanizeTimestamp }}"
