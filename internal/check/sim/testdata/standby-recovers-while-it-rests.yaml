# Both sources lag, and hedges to the standby do no good. It is asked again as soon as it has caught up.
mesh:
  links:
    - {between: [r3, r0], rtt: 6ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r3], skew: 161ms, guessed: true, batch: 10}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r0], join: 15.753s, budget: 10s}
  - {at: [r3], join: 11.99s}
faults:
  - {do: lag, sources: {name: main}, at: 18.145s, by: 8.623s}
  - {do: lag, sources: {name: spare}, at: 11.984s, for: 15.231s, by: 6.444s}
