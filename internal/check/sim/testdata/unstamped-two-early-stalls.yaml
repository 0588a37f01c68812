# Two short stalls before a period is known. What was learnt from their backlogs must not excuse the second.
mesh:
  links:
    - {between: [r1, r3], rtt: 16ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r3], skew: 154ms, guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 1.631s}
  - {at: [r3], join: 3.718s, leave: 19.393s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: main}, at: 3.112s, for: 17.657s, by: 2.551s}
  - {do: lag, sources: {name: main}, at: 1.807s, for: 656ms, by: 10.578s}
