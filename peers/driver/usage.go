package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

const ticksPerSecond = 100

// usage is what /proc says has been used. All but the last are CPU seconds.
type usage struct {
	nodes, driver, machine, nodeCores float64
	largestNodeMiB                    int
}

func usageNow() (u usage) {
	for _, pid := range *nodePids {
		cpuSeconds, residentMiB := processUsage(strconv.Itoa(pid))
		u.nodes += cpuSeconds
		u.largestNodeMiB = max(u.largestNodeMiB, residentMiB)
	}
	u.driver, _ = processUsage("self")
	for line := range strings.Lines(string(must(os.ReadFile("/proc/stat")))) {
		var name string
		var user, nice, system, idle, wait, irq, softIrq float64
		fmt.Sscan(line, &name, &user, &nice, &system, &idle, &wait, &irq, &softIrq)
		busySeconds := (user + nice + system + irq + softIrq) / ticksPerSecond
		if name == "cpu" {
			u.machine = busySeconds
		} else if slices.ContainsFunc(*nodeCores, func(core int) bool { return name == fmt.Sprint("cpu", core) }) {
			u.nodeCores += busySeconds
		}
	}
	return u
}

// A process that has died reads as zeros.
func processUsage(pid string) (cpuSeconds float64, residentMiB int) {
	stat, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil {
		return 0, 0
	}
	fields := strings.Fields(string(stat))
	user, system, pages := must(strconv.Atoi(fields[13])), must(strconv.Atoi(fields[14])), must(strconv.Atoi(fields[23]))
	return float64(user+system) / ticksPerSecond, pages * os.Getpagesize() >> 20
}

func (u usage) since(before usage) usage {
	u.nodes -= before.nodes
	u.driver -= before.driver
	u.machine -= before.machine
	u.nodeCores -= before.nodeCores
	return u
}

// probeDisk times 20 synced appends of 4 KiB in the current folder, to show the disk's state before a run.
func probeDisk() string {
	file := must(os.CreateTemp(".", "probe"))
	defer os.Remove(file.Name())
	defer file.Close()
	waits := newHistogram()
	for range 20 {
		startNs := nowNs()
		must(file.Write(noise[:4096]))
		check(file.Sync())
		waits.add(0, nowNs()-startNs)
	}
	return fmt.Sprintf("idle fsync p50=%.2fms max=%.2fms", waits.ms(50), waits.ms(100))
}
