# Sound without timestamps has a period that wavers. A dead source's count, carried on by that, must not make the live one's groups look stale.
mesh:
  links:
    - {between: [a, left, edge, right, b], rtt: 10ms}
channels:
  - path: news/one
    group: 40ms
    frames: 1
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true, jitter: 30ms}
      - {name: spare, at: [b], cost: 1, guessed: true, unstamped: true, jitter: 30ms}
viewers:
  - {at: [edge], join: 1.982s}
faults:
  - {do: kill, sources: {name: main}, at: 10.02s, for: 989ms}
  - {do: stall, sources: {name: spare}, at: 14.6s, for: 295ms}
  - {do: kill, sources: {name: main}, at: 17s, for: 1s}
