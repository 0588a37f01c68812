# The standby took over lately and now runs slow. The main source has the group, and a slowed link makes both look late.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r1], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], batch: 10}
      - {name: spare, at: [r2], batch: 10}
viewers:
  - {at: [r0], join: 791ms}
faults:
  - {do: lag, sources: {name: main}, at: 13.554s, for: 915ms, by: 144ms}
  - {do: slow, sources: {name: spare}, at: 20.722s, for: 3.42s}
  - {do: slow, links: [[r0, r1]], at: 21.269s, for: 3.339s, by: 393ms}
