# A link that lags by 400 ms comes back. Routing is still catching up when the catalog would be called unavailable.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 30ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r2]}
viewers:
  - {at: [r1], join: 2.262s}
faults:
  - {do: kill, relays: [r0], at: 17.691s, for: 2.106s}
  - {do: slow, links: [[r1, r0]], at: 17.691s, for: 6.826s, by: 396ms}
