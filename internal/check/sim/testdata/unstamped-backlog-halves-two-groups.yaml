# A backlog holds half of each of the first two groups, which are no shorter for that.
mesh:
  links:
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r2], skew: 452ms, guessed: true, unstamped: true}
viewers:
  - {at: [r3], join: 2.743s}
faults:
  - {do: lag, sources: {name: main}, at: 3.836s, for: 1.05s, by: 2s}
