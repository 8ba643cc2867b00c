// franz-go. programs.py says how it is used.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

var ctx = context.Background()

func main() {
	mode, topic, settings := os.Args[1], os.Args[2], map[string]string{}
	for _, setting := range os.Args[3:] {
		name, value, _ := strings.Cut(setting, "=")
		settings[name] = value
	}
	options := []kgo.Opt{
		kgo.SeedBrokers(strings.Split(settings["bootstrap.servers"], ",")...),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil)),
	}
	if user, ok := settings["sasl.username"]; ok {
		mechanism := plain.Auth{User: user, Pass: settings["sasl.password"]}.AsMechanism()
		if settings["sasl.mechanism"] == "SCRAM-SHA-512" {
			mechanism = scram.Auth{User: user, Pass: settings["sasl.password"]}.AsSha512Mechanism()
		}
		options = append(options, kgo.DialTLSConfig(&tls.Config{}), kgo.SASL(mechanism))
	}
	if settings["enable.idempotence"] == "false" {
		options = append(options, kgo.DisableIdempotentWrite())
	}
	if group, ok := settings["group.id"]; ok {
		options = append(options, kgo.ConsumerGroup(group))
	}
	if settings["group.protocol"] == "consumer" {
		options = append(options, kgo.ServerSideBalancer())
	}
	// By default, a rebalance that comes while a poll's records are being handled has them read again.
	if settings["finish.before.rebalance"] != "" {
		options = append(options, kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsRevoked(commit), kgo.OnPartitionsLost(commit))
	}
	if mode == "write" {
		write(dial(append(options, kgo.DefaultProduceTopic(topic))))
	} else {
		read(dial(append(options, kgo.ConsumeTopics(topic))))
	}
}

func dial(options []kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func write(client *kgo.Client) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, value, _ := strings.Cut(lines.Text(), " ")
		client.Produce(ctx, kgo.KeyStringRecord(key, value), show)
	}
	client.Flush(ctx)
}

func read(client *kgo.Client) {
	defer client.CloseAllowingRebalance()
	running, _ := signal.NotifyContext(ctx, syscall.SIGTERM)
	for {
		fetches := client.PollFetches(running)
		if fetches.Err0() == context.Canceled {
			return
		}
		fetches.EachError(func(_ string, _ int32, err error) { showFetchError(err) })
		fetches.EachRecord(func(record *kgo.Record) { show(record, nil) })
		client.AllowRebalance()
	}
}

// franz-go gives up its session if it asks a dead broker for its coordinator twice in a row, and then joins again.
func showFetchError(err error) {
	var session *kgo.ErrGroupSession
	if errors.As(err, &session) && errors.Is(session.Err, syscall.ECONNREFUSED) {
		log.Print("Restarting the consumer: ", err)
	} else {
		show(nil, err)
	}
}

func commit(_ context.Context, client *kgo.Client, _ map[string][]int32) {
	if err := client.CommitUncommittedOffsets(ctx); err != nil {
		show(nil, err)
	}
}

func show(record *kgo.Record, err error) {
	if err != nil {
		fmt.Println("failed", err)
	} else {
		fmt.Println(record.Partition, record.Offset, string(record.Key), string(record.Value))
	}
}
