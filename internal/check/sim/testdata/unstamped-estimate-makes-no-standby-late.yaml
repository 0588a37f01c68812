# A first group at half speed, nearly all of it in one burst, is dated 3.5 s too early. The other source is not late by
# that.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], cost: 5, rtt: 18ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r3, r0]}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, batch: 10, jitter: 10ms}
      - {name: spare, at: [r3], guessed: true, batch: 2, jitter: 35ms}
viewers:
  - {at: [r0], join: 186ms}
  - {at: [r1], join: 2.176s}
faults:
  - {do: kill, relays: [r3], at: 8.028s, for: 592ms}
  - {do: slow, sources: {name: main}, at: 7.106s, for: 9.487s}
  - {do: stall, sources: {name: main, track: video}, at: 12.027s, for: 2.077s, then: jump}
  - {do: slow, sources: {name: main}, at: 6.621s, for: 4.262s}
