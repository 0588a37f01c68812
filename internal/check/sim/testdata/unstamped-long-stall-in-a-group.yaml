# A step of over 10 s between arrivals is a stall, not a broken timestamp.
mesh:
  links:
    - {between: [r5, r3], rtt: 6ms}
    - {between: [r6, r5], free: true, rtt: 2ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r6], guessed: true, unstamped: true}
viewers:
  - {at: [r3], join: 2.771s}
faults:
  - {do: stall, sources: {name: main}, at: 2.681s, for: 1.795s}
  - {do: lag, sources: {name: main}, at: 5.704s, by: 11.019s}
