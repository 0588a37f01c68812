# A backlog before any period is known has only estimates for dates.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, batch: 10}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r0], join: 1.022s}
faults:
  - {do: kill, relays: [r3], at: 9.028s, for: 1.662s}
  - {do: slow, sources: {name: main}, at: 8.289s, for: 10.994s}
  - {do: stall, sources: {name: main, track: video}, at: 11.663s, for: 3.896s, then: jump}
  - {do: slow, sources: {name: main}, at: 6.621s, for: 5.982s}
