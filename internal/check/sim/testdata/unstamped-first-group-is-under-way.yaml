# The length of a group that was under way at subscription is a guess. It must neither
# become the period nor make the next whole group look short.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [a], skew: 28ms, guessed: true, unstamped: true, batch: 2}
      - {name: spare, at: [b], cost: 1, skew: 446ms, guessed: true, batch: 10}
viewers:
  - {at: [edge], join: 790ms}
