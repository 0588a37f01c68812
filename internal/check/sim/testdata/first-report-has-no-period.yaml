# No fault. The earlier source's first report has no period yet, which does not mean that its group
# ended as it began. The later source, which ranks first, is not late by that.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 14ms}
    - {between: [r4, r2], free: true, rtt: 2ms}
    - {between: [r6, r4], rtt: 6ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true}
      - {name: spare, at: [r1], skew: 439ms, guessed: true}
viewers:
  - {at: [r6], join: 1.455s}
  - {at: [r3], join: 1.08s}
