# One group is enough to tell that a source which was silent for 7 s has not made it up.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r4, r1], cost: 5, rtt: 6ms}
    - {between: [r5, r0], free: true, rtt: 10ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r4], guessed: true, unstamped: true}
viewers:
  - {at: [r5], join: 1.095s}
faults:
  - {do: lag, sources: {name: main}, at: 5.733s, by: 6.77s}
  - {do: truncate, sources: {name: main}, at: 9.772s}
