# Without timestamps, a group's frames span less than its length by one batch. Taken
# for the period, that makes the source look later with every group.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [edge], join: 1s, expect: main}
