# A lone source without timestamps is 2.1 s late. The 0.1% allowed for its clock
# adds up, and must not bring a group inside the budget.
mesh:
  links:
    - {between: [r1, r0], free: true}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r4, r0]}
    - {between: [r5, r0], cost: 100, rtt: 12ms}
    - {between: [r6, r3], cost: 2, rtt: 4ms}
    - {between: [r6, r4], cost: 2, rtt: 8ms}
    - {between: [r5, r1], cost: 5, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], cost: 1, guessed: true, unstamped: true, batch: 10, jitter: 35ms}
viewers:
  - {at: [r4], join: 2.892s}
  - {at: [r3], join: 478ms, budget: 10s}
faults:
  - {do: lag, sources: {name: main}, at: 12.196s, by: 2.136s}
  - {do: truncate, sources: {name: main}, at: 23.383s, finish: true}
