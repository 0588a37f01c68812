# The link has recovered. The source in use abandons a group, which only the standby can supply.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 464ms}
      - {name: spare, at: [r0], batch: 10}
viewers:
  - {at: [r2], join: 946ms}
faults:
  - {do: slow, links: [[r2, r0]], at: 3.362s, for: 9.523s, rate: 46.08kbit}
  - {do: lag, sources: {name: spare}, at: 16.515s, for: 837ms, then: jump, by: 9.096s}
