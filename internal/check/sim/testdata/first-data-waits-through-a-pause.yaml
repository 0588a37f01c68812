# A new connection's first frames wait 19 s for the ingress to wake. Nothing earlier
# ties its timestamps to the clock, so they must not be dated by when they are read.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s}
  - {at: [a], join: 22s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.36s, for: 12s, offset: 5000000}
  - {do: pause, relays: [a], at: 10.44s, for: 18.7s}
