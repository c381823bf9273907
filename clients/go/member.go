// A member bank that speaks gRPC, through the code that protoc generates. See docs/languages.md.
package main

//go:generate sh -c "protoc -I ../../proto --go_out=. --go-grpc_out=. ../../proto/kestrel/v1/*.proto"

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "member/kestrel/v1"
)

const (
	attemptTimeout = 3 * time.Second
	pauseMax       = 2 * time.Second
	// The ledger records a payment only within 45 s of its created_s.
	callTimeout = 40 * time.Second
)

type member struct {
	signer   *signer
	replicas []pb.LedgerClient
	gateway  int
	timeline uint64
	// A checked token from before any of the payments was first sent.
	since *uint64
}

// call repeats an attempt at one replica after another, until one gives an answer.
func call[T any](m *member, attempt func(context.Context, pb.LedgerClient) (T, error)) (T, error) {
	authorized := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+m.signer.bearer)
	deadline := time.Now().Add(callTimeout)
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, pauseMax) {
		ctx, cancel := context.WithTimeout(authorized, attemptTimeout)
		answer, err := attempt(ctx, m.replicas[m.gateway])
		cancel()
		switch status.Code(err) {
		case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.ResourceExhausted, codes.Internal, codes.Unknown:
			if time.Now().Before(deadline) {
				log.Printf("leaving replica %d: %v", m.gateway, err)
				m.gateway = (m.gateway + 1) % len(m.replicas)
				time.Sleep(pause)
				continue
			}
		}
		return answer, err
	}
}

// submit prints the request's verdict. Every attempt sends the same batch, so at most one is applied.
func (m *member) submit(id string, request *pb.Request) {
	batch := m.signer.batch(request, m.timeline)
	batch.Since = m.since
	response, err := call(m, func(ctx context.Context, ledger pb.LedgerClient) (*pb.SubmitBatchResponse, error) {
		response, err := ledger.SubmitBatch(ctx, batch)
		if retry := response.GetRetry(); retry != nil {
			time.Sleep(time.Duration(retry.AfterMs) * time.Millisecond)
			return nil, errors.New("it asks for a retry")
		}
		return response, err
	})
	if err != nil {
		log.Fatalf("%s may or may not be paid: %v", id, err)
	}
	switch answer := response.Answers[0]; answer.Verdict {
	case pb.Verdict_VERDICT_SETTLED:
		fmt.Printf("%s settled %d:%d\n", id, answer.Height, answer.Index)
	case pb.Verdict_VERDICT_REFUSED:
		fmt.Println(id, "refused", strings.ToLower(strings.TrimPrefix(answer.Refusal.String(), "REFUSAL_")))
	case pb.Verdict_VERDICT_CONFLICT:
		fmt.Println(id, "conflict")
	default:
		log.Fatalf("%s may or may not be paid: %v", id, answer.Verdict)
	}
}

func (m *member) pay() {
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		line := strings.TrimSpace(lines.Text())
		if line == "" {
			continue
		}
		words := append(strings.SplitN(line, " ", 5), "")
		if len(words) < 5 {
			log.Fatalf("expected UUID FROM TO AMOUNT [REFERENCE]: %s", line)
		}
		id := must(uuid.Parse(words[0])).String()
		number := func(nth int) uint64 { return must(strconv.ParseUint(words[nth], 10, 64)) }
		transfer := &pb.Transfer{From: number(1), To: number(2), Amount: number(3), Reference: words[4]}
		m.submit(id, &pb.Request{
			PaymentId: &id,
			CreatedS:  proto.Uint32(uint32(time.Now().Unix())),
			Operation: &pb.Request_Transfer{Transfer: transfer},
		})
	}
	if err := lines.Err(); err != nil {
		log.Fatal(err)
	}
}

func (m *member) accept() {
	// A bank would save the cursor after each page, and resume from it. Without one the feed starts now.
	var cursor *pb.Cursor
	for {
		page := must(call(m, func(ctx context.Context, ledger pb.LedgerClient) (*pb.FeedPage, error) {
			return ledger.ReadFeed(ctx, &pb.FeedRequest{Cursor: cursor, OnlyEvents: proto.Bool(true)})
		}))
		if cursor == nil {
			fmt.Println("waiting for offers")
		}
		for _, item := range page.Events {
			if event := item.Event; event.Kind == pb.EventKind_EVENT_KIND_OFFERED {
				accept := &pb.Accept{Payer: event.Payer, PaymentId: event.GetPaymentId()}
				m.submit(accept.PaymentId, &pb.Request{Operation: &pb.Request_Accept{Accept: accept}})
			}
		}
		cursor = page.Next
	}
}

func connect(profilePath, keyPath string) *member {
	var profile struct {
		Cluster   string
		Authority string `toml:"ca_certificate"`
		Replica   []struct{ Address string }
	}
	must(toml.DecodeFile(profilePath, &profile))
	m := &member{signer: must(newSigner(string(must(os.ReadFile(keyPath))), must(hex.DecodeString(profile.Cluster))))}
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM([]byte(profile.Authority))
	tls := grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(authority, ""))
	largePages := grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16 << 20))
	for _, replica := range profile.Replica {
		m.replicas = append(m.replicas, pb.NewLedgerClient(must(grpc.NewClient(replica.Address, tls, largePages))))
	}
	m.timeline = must(call(m, func(ctx context.Context, ledger pb.LedgerClient) (*pb.GetClientResponse, error) {
		return ledger.GetClient(ctx, &pb.GetClientRequest{EvenIfRetired: proto.Bool(true)})
	})).GetTimeline()
	return m
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	log.SetFlags(0)
	commands := map[string]func(*member){"pay": (*member).pay, "accept": (*member).accept}
	if len(os.Args) < 4 || len(os.Args) > 5 || commands[os.Args[3]] == nil {
		log.Fatal("usage: member PROFILE KEY_FILE accept | pay [SINCE]")
	}
	m := connect(os.Args[1], os.Args[2])
	if len(os.Args) == 5 {
		m.since = proto.Uint64(must(strconv.ParseUint(os.Args[4], 10, 64)))
	}
	commands[os.Args[3]](m)
}
