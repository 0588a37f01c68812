# The cheaper source trails, and its groups end near the end of the budget. It must not lose its first after a failback for that alone.
mesh:
  links:
    - {between: [r4, r2], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 450ms}
      - {name: spare, at: [r4], cost: 2}
viewers:
  - {at: [r4], join: 259ms, budget: 2.8s}
