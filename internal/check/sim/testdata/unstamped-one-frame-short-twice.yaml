# Arrivals this even show that the first group lost a frame, so the second is known to be short as well.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r1], free: true, rtt: 4ms}
    - {between: [r3, r0], cost: 2, rtt: 10ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0], guessed: true, unstamped: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r2], join: 2.737s}
  - {at: [r1], join: 15.93s}
faults:
  - {do: truncate, sources: {name: main}, at: 15.82s, finish: true}
  - {do: truncate, sources: {name: main}, at: 21.855s, finish: true}
