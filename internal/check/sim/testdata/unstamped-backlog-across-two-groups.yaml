# A backlog spread over two groups makes both seem half as long, and they agree.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 10ms}
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r5, r3], cost: 2, rtt: 8ms}
    - {between: [r6, r5], cost: 100, rtt: 6ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r6], cost: 2, guessed: true, unstamped: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 1.553s}
faults:
  - {do: isolate, relays: [r5, r1, r6], at: 11.549s, for: 7.862s}
  - {do: lag, sources: {name: main}, at: 11.604s, for: 9.35s, by: 2.008s}
  - {do: kill, relays: [r4], at: 11.657s, for: 15.582s}
