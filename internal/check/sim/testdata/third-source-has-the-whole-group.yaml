# The active source's copy is short and the first standby has none. The second standby's is taken, late as it is.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 14ms, jitter: 10ms}
    - {between: [r2, r0], cost: 2, rtt: 14ms, jitter: 10ms}
    - {between: [r3, r0], cost: 2, rtt: 8ms, jitter: 10ms}
    - {between: [r4, r2], free: true, rtt: 6ms, jitter: 10ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r0], guessed: true}
      - {name: third, at: [r3], skew: 347ms, guessed: true}
viewers:
  - {at: [r1], join: 1.243s}
faults:
  - {do: truncate, sources: {name: spare}, at: 5.858s}
  - {do: truncate, sources: {name: spare}, at: 10.345s}
  - {do: truncate, sources: {name: third}, at: 12.228s, finish: true}
