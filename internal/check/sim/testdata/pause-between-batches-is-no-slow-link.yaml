# The primary route is idle between a source's batches, which says nothing of its speed.
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 22ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 50ms, jitter: 35ms}
      - {name: spare, at: [r2]}
      - {name: third, at: [r1], batch: 10}
viewers:
  - {at: [r2], join: 2.674s}
faults:
  - {do: exit, sources: {name: spare}, at: 14.846s}
  - {do: slow, links: [[r2, r1]], at: 7.123s, rate: 27.617kbit}
