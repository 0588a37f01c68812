# The last group of an earlier life does not teach the ingress that groups vary by a frame.
mesh:
  links:
    - {between: [r1, r0], rtt: 32ms}
    - {between: [r2, r1], cost: 100, rtt: 36ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r2], join: 2.41s}
faults:
  - {do: exit, sources: {name: main}, at: 15.893s, for: 2.395s}
  - {do: exit, sources: {name: spare}, at: 18.291s, for: 576ms}
  - {do: exit, sources: {name: main}, at: 23.806s, for: 7.289s}
