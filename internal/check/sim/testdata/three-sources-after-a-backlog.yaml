# Backlogs that drain side by side must not take turns, and a failback must not stop at the second-best source.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 468ms}
      - {name: spare, at: [r2], cost: 2, skew: 279ms}
      - {name: third, at: [r0], skew: 95ms}
viewers:
  - {at: [r1], join: 504ms}
faults:
  - {do: truncate, sources: {name: third}, at: 14.814s}
  - {do: slow, links: [[r0, r1]], at: 18.097s, for: 3.191s, rate: 20.48kbit}
