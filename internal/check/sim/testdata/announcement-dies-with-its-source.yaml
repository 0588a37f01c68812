# In a ring, no route outlives its source or its ingress.
mesh:
  links:
    - {between: [a, b, c, d, e, a], rtt: 20ms}
    - {between: [b, e], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [c], cost: 9, guessed: true}
viewers:
  - {at: [d], join: 1s, expect: main spare unavailable}
faults:
  - {do: kill, sources: {name: main}, at: 10.3s}
  - {do: power-off, relays: [c], at: 20.3s}
