# Jitter on every link and at both encoders, and a standby that leads by almost
# half a second, are no reason to switch.
duration: 30m32s
mesh:
  links:
    - {between: [edge, left, a], rtt: 40ms, jitter: 25ms}
    - {between: [edge, right, b], rtt: 40ms, jitter: 25ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [a], skew: 480ms, guessed: true, jitter: 40ms}
      - {name: spare, at: [b], cost: 1, guessed: true, jitter: 40ms}
viewers:
  - {at: [edge], join: 1s, expect: main}
