package send

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestCohortsAreTakenInTheOrderOfEachMembersDeadline(t *testing.T) {
	var q queue
	var all []waiter
	random, rank := rand.New(rand.NewPCG(3, 4)), uint64(0)
	for range 300 {
		cohort := make([]waiter, 1+random.IntN(20))
		for i := range cohort {
			rank++
			cohort[i] = waiter{time.Duration(random.IntN(50)), rank * 7919 % 10007, new(Subscription)}
		}
		slices.SortFunc(cohort, waiter.compare)
		all = append(all, cohort...)
		slices.SortFunc(all, waiter.compare)
		q.push(cohort[0], cohort[1:])
		for range random.IntN(len(all) + 1) {
			if q.size != len(all) || q.first() != all[0] || q.pop() != all[0].job {
				t.Fatalf("with %d waiting, another went before %v", len(all), all[0])
			}
			all = all[1:]
		}
	}
}
