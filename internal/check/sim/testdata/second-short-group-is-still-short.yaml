# An earlier truncation must not make the ingress think that groups vary in their frames.
mesh:
  links:
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r4, r1], rtt: 18ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], cost: 1, skew: 286ms, guessed: true, unstamped: true, jitter: 35ms}
      - {name: spare, at: [r4], cost: 1, skew: 395ms, guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 2.452s}
faults:
  - {do: exit, sources: {name: spare}, at: 12.69s, for: 1.826s}
  - {do: truncate, sources: {name: main}, at: 14.372s, finish: true}
  - {do: exit, sources: {name: main}, at: 22.154s}
