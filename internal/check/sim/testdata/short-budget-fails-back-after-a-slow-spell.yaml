# The dearer source trails, and the budget is short. The cheaper one must get viewers back once it is on time again.
mesh:
  links:
    - {between: [r1, r3], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], cost: 2, skew: 402ms}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r3], join: 557ms, budget: 2.8s, expect: spare main spare}
faults:
  - {do: slow, sources: {name: spare}, at: 10.913s, for: 3.16s}
