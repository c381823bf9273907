package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"
	"lukechampine.com/blake3"

	pb "member/kestrel/v1"
)

// A signer signs batches of one request that has no number, as docs/signing.md describes.
type signer struct {
	member, keyID uint64
	private       ed25519.PrivateKey
	cluster, salt []byte
	bearer        string // The only form of the key that a replica may see.
}

func newSigner(keyText string, cluster []byte) (*signer, error) {
	s := signer{cluster: cluster}
	var seed []byte
	_, err := fmt.Sscanf(keyText, "kestrel-signing_%d_%d_%x", &s.member, &s.keyID, &seed)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, errors.New("a signing key looks like kestrel-signing_MEMBER_ID_SECRET")
	}
	secret := deriveKey("kestrel bearer secret v1", seed)
	s.private = ed25519.NewKeyFromSeed(seed)
	s.salt = deriveKey("kestrel member key v1", secret)
	s.bearer = fmt.Sprintf("kestrel_%d_%d_%x", s.member, s.keyID, secret)
	return &s, nil
}

func (s *signer) batch(request *pb.Request, timeline uint64) *pb.SubmitBatchRequest {
	const client, seq = 0, 0
	expires := uint64(time.Now().Add(5 * time.Minute).Unix())
	stamp := hash(0, s.salt, u64(client, seq), []byte{0})
	group := hash(3, hash(1, stamp, encode(request)))
	root := hash(4, s.cluster, u64(timeline, s.member, s.keyID, expires), group)
	signature := ed25519.Sign(s.private, append([]byte("kestrel batch 1"), root...))
	return &pb.SubmitBatchRequest{
		Client:    client,
		Requests:  []*pb.Request{request},
		Timeline:  &timeline,
		Signature: &pb.BatchSignature{ExpiresS: expires, Ed25519: signature},
	}
}

// encode covers an acceptance, and a transfer with a payment id. docs/receipts.md has the others.
func encode(request *pb.Request) []byte {
	if accept := request.GetAccept(); accept != nil {
		id := uuid.MustParse(accept.PaymentId)
		return slices.Concat([]byte{57}, u64(accept.Payer), id[:])
	}
	id, transfer := uuid.MustParse(request.GetPaymentId()), request.GetTransfer()
	reference := []byte{0}
	if text := []byte(transfer.Reference); len(text) > 0 {
		reference = slices.Concat([]byte{1}, u64(uint64(len(text))), text)
	}
	return slices.Concat(
		[]byte{45}, id[:], u64(uint64(request.GetCreatedS())),
		[]byte{0}, u64(transfer.From, transfer.To, transfer.Amount), reference,
	)
}

func deriveKey(context string, material []byte) []byte {
	key := make([]byte, 32)
	blake3.DeriveKey(key, context, material)
	return key
}

func hash(tag byte, parts ...[]byte) []byte {
	sum := sha256.Sum256(append([]byte{tag}, bytes.Join(parts, nil)...))
	return sum[:]
}

func u64(numbers ...uint64) (encoded []byte) {
	for _, number := range numbers {
		encoded = binary.LittleEndian.AppendUint64(encoded, number)
	}
	return encoded
}
