# A group that has lost its last two frames does not hide the next that loses one.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], cost: 5, rtt: 2ms}
    - {between: [r3, r0], cost: 2}
    - {between: [r4, r1], rtt: 6ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], skew: 113ms, guessed: true, jitter: 35ms}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 2.899s}
  - {at: [r2], join: 19.837s}
faults:
  - {do: truncate, sources: {name: main}, at: 28.051s, finish: true}
  - {do: truncate, sources: {name: main}, at: 14.039s, finish: true}
