# Neither timestamps nor numbers can date this backlog, so it is not delivered.
mesh:
  links:
    - {between: [r5, r2]}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r5], join: 9.58s, budget: 3.5s}
faults:
  - {do: stall, sources: {name: main}, at: 12.15s, for: 7.899s, then: jump}
  - {do: stall, sources: {name: main}, at: 20.127s, for: 7.404s}
