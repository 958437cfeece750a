// Drives Sarama as README.md describes.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

const recordFormat = "Partition:%d\tOffset:%d\t%s\n"

func main() {
	mode, topic := os.Args[1], os.Args[2]
	settings := map[string]string{}
	for _, argument := range os.Args[3:] {
		key, value, _ := strings.Cut(argument, "=")
		settings[key] = value
	}
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	if settings["security.protocol"] == "SASL_SSL" {
		enablePlainOverTLS(settings, config)
	}
	brokers := strings.Split(settings["bootstrap.servers"], ",")
	if mode == "produce" {
		produceRecords(brokers, topic, config)
	} else {
		consumeRecords(brokers, topic, settings["group.id"], config)
	}
}

func enablePlainOverTLS(settings map[string]string, config *sarama.Config) {
	certificates, err := os.ReadFile(settings["ssl.ca.location"])
	exitOnError(err)
	config.Net.TLS.Enable = true
	config.Net.TLS.Config = &tls.Config{RootCAs: x509.NewCertPool()}
	config.Net.TLS.Config.RootCAs.AppendCertsFromPEM(certificates)
	config.Net.SASL.Enable = true
	config.Net.SASL.User = settings["sasl.username"]
	config.Net.SASL.Password = settings["sasl.password"]
}

func produceRecords(brokers []string, topic string, config *sarama.Config) {
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Compression = sarama.CompressionSnappy
	config.Producer.Return.Successes = true
	config.Producer.Retry.Max = 600
	producer, err := sarama.NewSyncProducer(brokers, config)
	exitOnError(err)
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		key, value, _ := strings.Cut(input.Text(), "\t")
		partition, offset, err := producer.SendMessage(
			&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder(key), Value: sarama.StringEncoder(value)})
		exitOnError(err)
		fmt.Printf(recordFormat, partition, offset, value)
	}
	exitOnError(producer.Close())
}

func consumeRecords(brokers []string, topic string, groupID string, config *sarama.Config) {
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	// Without a retention this version sends OffsetCommit v1, which Kafka 4 has removed.
	config.Consumer.Offsets.Retention = 24 * time.Hour
	group, err := sarama.NewConsumerGroup(brokers, groupID, config)
	exitOnError(err)
	inputContext, cancel := context.WithCancel(context.Background())
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		exitOnError(err)
		cancel()
	}()
	for inputContext.Err() == nil {
		// Every coordinator failure ends the session, and the application has to start another.
		if err := group.Consume(inputContext, []string{topic}, recordPrinter{topic}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	exitOnError(group.Close())
}

type recordPrinter struct{ topic string }

func (printer recordPrinter) Setup(session sarama.ConsumerGroupSession) error {
	indexes := strings.Fields(strings.Trim(fmt.Sprint(session.Claims()[printer.topic]), "[]"))
	fmt.Printf("Assigned:%s\n", strings.Join(indexes, ","))
	return nil
}

func (recordPrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (recordPrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Printf(recordFormat, message.Partition, message.Offset, message.Value)
		session.MarkMessage(message, "")
	}
	return nil
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
