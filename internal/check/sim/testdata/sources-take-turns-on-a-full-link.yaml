# The only link carries 90% of the channel for good, and each source falls behind on it. Viewers must not be moved between them for ever.
mesh:
  links:
    - {between: [r1, r0], rtt: 36ms}
    - {between: [r2, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], batch: 10, jitter: 35ms}
      - {name: spare, at: [r2], cost: 1}
viewers:
  - {at: [r1], join: 391ms}
  - {at: [r0], join: 13.594s, budget: 10s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.668s, for: 1.273s, then: jump, by: 3.732s}
  - {do: slow, links: [[r2, r1]], at: 11.719s, rate: 36.864kbit}
