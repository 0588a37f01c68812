# A lone joiner's first group is overdue at a narrow link. Leaving for the standby would cost it a later one.
mesh:
  links:
    - {between: [r6, r0]}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r0], batch: 4, jitter: 35ms}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r6], join: 900ms}
faults:
  - {do: slow, links: [[r6, r0]], at: 659ms, rate: 5.437kbit}
