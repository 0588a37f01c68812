# Each source lags in turn behind the same link. That looks like a full link, but the one that is on time again must take over.
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r1], rtt: 12ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 11.997s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.006s, for: 7.209s, by: 2.774s}
  - {do: lag, sources: {name: main}, at: 10.04s, for: 6.145s, by: 10.048s}
  - {do: lag, sources: {name: main}, at: 19.219s, by: 2.461s}
