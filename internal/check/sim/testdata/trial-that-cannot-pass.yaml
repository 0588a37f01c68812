# A backlog made the usual gap of a batching source look short. Its trial must not carry a second copy until that wears off.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 18ms}
    - {between: [r3, r1], rtt: 26ms}
channels:
  - path: news/one
    frames: 2
    sources:
      - {name: main, at: [r3]}
      - {name: third, at: [r0], batch: 2}
viewers:
  - {at: [r2], join: 2.513s}
faults:
  - {do: pause, relays: [r0], at: 2.988s, for: 18.921s}
