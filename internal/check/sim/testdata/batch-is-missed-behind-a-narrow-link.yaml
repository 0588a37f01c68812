# A batch is overdue by its timestamps long before the link has been silent for a gap.
mesh:
  links:
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r4, r2], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r2], batch: 10}
viewers:
  - {at: [r4], join: 967ms}
faults:
  - {do: stall, sources: {name: spare}, at: 11.911s, for: 3.122s}
  - {do: slow, links: [[r4, r2]], at: 3.689s, rate: 39.198kbit}
