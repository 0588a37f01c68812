# A source that sends half a second of frames at a time is not silent in between.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 40
    sources:
      - {name: main, at: [a], skew: 75ms, guessed: true, batch: 10}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
