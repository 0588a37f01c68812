# A local standby has a joiner's backlog sooner. That does not make the best source late.
mesh:
  links:
    - {between: [mid, a], free: true, rtt: 38ms}
    - {between: [edge, mid], rtt: 18ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [edge], cost: 2, skew: 4ms, guessed: true}
viewers:
  - {at: [mid], join: 120ms}
  - {at: [edge], join: 2.371s, expect: main}
