package expr

import (
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxStringLength limits the bytes of a result that can be much longer than its arguments.
const maxStringLength = 64 << 20

func checkStringLength(length int) error {
	if length > maxStringLength {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "requested length exceeds the limit of %d bytes", maxStringLength)
	}
	return nil
}

func liftString(convert func(string) string) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		return types.NewString(convert(arguments[0].Text())), nil
	}
}

func liftStringMeasure(measure func(string) int) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(measure(arguments[0].Text()))), nil
	}
}

func liftTrim(trim func(text string, isTrimmed func(rune) bool) string) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		findIndex := getCharacterFinder(call, getOptional(arguments, 1, types.NewString(" ")).Text())
		return types.NewString(trim(arguments[0].Text(), func(character rune) bool { return findIndex(character) >= 0 })), nil
	}
}

// getCharacterFinder returns a function that gives the first index of a character in
// characters, or -1. Its time does not grow with their number.
func getCharacterFinder(call *Call, characters string) func(rune) int {
	const maxSearchedCount = 32
	findIndex, _ := getCached(call, characters, func(characters string) (func(rune) int, error) {
		list := []rune(characters)
		if len(list) <= maxSearchedCount {
			return func(character rune) int { return slices.Index(list, character) }, nil
		}
		positions := map[rune]int{}
		for index, character := range slices.Backward(list) {
			positions[character] = index + 1
		}
		return func(character rune) int { return positions[character] - 1 }, nil
	})
	return findIndex
}

// Case conversion affects only ASCII letters, as in the locale C.
func lowerCharacter(character rune) rune {
	if character >= 'A' && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

func upperCharacter(character rune) rune {
	if character >= 'a' && character <= 'z' {
		return character + 'A' - 'a'
	}
	return character
}

func toLower(text string) string { return strings.Map(lowerCharacter, text) }

func capitalizeWords(text string) string {
	isInWord := false
	return strings.Map(func(character rune) rune {
		lower, upper := lowerCharacter(character), upperCharacter(character)
		wasInWord := isInWord
		if isInWord = lower != upper || (character >= '0' && character <= '9'); wasInWord {
			return lower
		}
		return upper
	}, text)
}

func (r *registry) defineStrings() {
	r.define("length char_length character_length(text) int4", liftStringMeasure(countCharacters), withKernel(newMeasureKernel(countCharacters)))
	r.define("octet_length(text) int4; length octet_length(bytea) int4", liftStringMeasure(func(text string) int { return len(text) }))
	r.define("bit_length(text) int4; bit_length(bytea) int4", liftStringMeasure(func(text string) int { return 8 * len(text) }))
	r.define("ascii(text) int4", liftStringMeasure(func(text string) int {
		first, _ := utf8.DecodeRuneInString(text + "\x00")
		return int(first)
	}))
	r.define("chr(int4) text", func(_ *Call, arguments []datum) (datum, error) {
		if character := rune(arguments[0].Int()); character > 0 && utf8.ValidRune(character) {
			return types.NewString(string(character)), nil
		}
		if arguments[0].Int() < 0 {
			return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "character number must be positive")
		}
		return types.Null, sqlerror.New(sqlerror.ProgramLimitExceeded, "requested character %d is not valid", arguments[0].Int())
	})
	r.define("lower(text) text", liftString(toLower), withKernel(newCaseKernel('A')))
	r.define("upper(text) text", liftString(func(text string) string { return strings.Map(upperCharacter, text) }),
		withKernel(newCaseKernel('a')))
	r.define("initcap(text) text", liftString(capitalizeWords))
	r.define("reverse(text) text", liftString(func(text string) string {
		characters := []rune(text)
		slices.Reverse(characters)
		return string(characters)
	}))
	r.define("btrim(text, text?) text", liftTrim(strings.TrimFunc), returningSubstring)
	r.define("ltrim(text, text?) text", liftTrim(strings.TrimLeftFunc), returningSubstring)
	r.define("rtrim(text, text?) text", liftTrim(strings.TrimRightFunc), returningSubstring)
	r.define("^@ starts_with(text, text) bool", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewBool(strings.HasPrefix(arguments[0].Text(), arguments[1].Text())), nil
	})
	r.define("strpos position(text, text) int4", func(_ *Call, arguments []datum) (datum, error) {
		before, _, isFound := strings.Cut(arguments[0].Text(), arguments[1].Text())
		return types.NewInt(toInt(isFound) * int64(countCharacters(before)+1)), nil
	})
	r.define("substr substring(text, int4, int4?) text", takeSubstring, returningSubstring)
	r.define("overlay(text, text, int4, int4?) text", overlayString)
	r.define("left right(text, int4) text", takeEnd, returningSubstring)
	r.define("lpad rpad(text, int4, text?) text", padString)
	r.define("split_part(text, text, int4) text", splitPart, returningSubstring)
	r.define("replace(text, text, text) text", replaceAll)
	r.define("translate(text, text, text) text", translateCharacters)
	r.define("repeat(text, int4) text", func(call *Call, arguments []datum) (datum, error) {
		text, count := arguments[0].Text(), int(max(arguments[1].Int(), 0))
		if err := call.reserveResult(len(text) * count); err != nil {
			return types.Null, err
		}
		return types.NewString(strings.Repeat(text, count)), nil
	})
	r.define("||(text, text) text; ||(anyscalar, text) text; ||(text, anyscalar) text; ||(bytea, bytea) bytea", concatenatePair)
	r.define("concat(any, any...) text", func(call *Call, arguments []datum) (datum, error) {
		return joinArguments(call, arguments, 0, "")
	}, acceptingNull)
	r.define("concat_ws(text, any, any...) text", func(call *Call, arguments []datum) (datum, error) {
		if arguments[0].IsNull() {
			return types.Null, nil
		}
		return joinArguments(call, arguments, 1, arguments[0].Text())
	}, acceptingNull)
	r.defineEncodings()
}

func takeSubstring(_ *Call, arguments []datum) (datum, error) {
	start := int(arguments[1].Int())
	_, text := types.SplitAtCharacter(arguments[0].Text(), start-1)
	if len(arguments) > 2 {
		if arguments[2].Int() < 0 {
			return types.Null, sqlerror.New(sqlerror.SubstringError, "negative substring length not allowed")
		}
		text, _ = types.SplitAtCharacter(text, int(arguments[2].Int())+min(start-1, 0))
	}
	return types.NewString(text), nil
}

func overlayString(_ *Call, arguments []datum) (datum, error) {
	text, inserted, start := arguments[0].Text(), arguments[1].Text(), arguments[2].Int()
	if start < 1 {
		return types.Null, sqlerror.New(sqlerror.SubstringError, "the start of overlay must be positive, not %d", start)
	}
	length := getOptional(arguments, 3, types.NewInt(int64(countCharacters(inserted)))).Int()
	end, err := checkInt(types.Int4, start+length, true)
	before, _ := types.SplitAtCharacter(text, int(start-1))
	_, after := types.SplitAtCharacter(text, int(end.Int()-1))
	return types.NewString(before + inserted + after), cmp.Or(err, checkStringLength(len(before)+len(inserted)+len(after)))
}

// takeEnd implements left and right. A negative count omits characters from the other end.
func takeEnd(call *Call, arguments []datum) (datum, error) {
	text, count := arguments[0].Text(), int(arguments[1].Int())
	length := countCharacters(text)
	if count < 0 {
		count += length
	}
	if call.Expr.Function.Name == "left" {
		text, _ = types.SplitAtCharacter(text, count)
	} else {
		_, text = types.SplitAtCharacter(text, length-count)
	}
	return types.NewString(text), nil
}

func padString(call *Call, arguments []datum) (datum, error) {
	length, fill := int(arguments[1].Int()), getOptional(arguments, 2, types.NewString(" ")).Text()
	if err := call.reserveResult(length); err != nil {
		return types.Null, err
	}
	text, _ := types.SplitAtCharacter(arguments[0].Text(), length)
	missingCount := max(length-countCharacters(text), 0)
	padding, _ := types.SplitAtCharacter(strings.Repeat(fill, missingCount/max(countCharacters(fill), 1)+1), missingCount)
	if call.Expr.Function.Name == "lpad" {
		return types.NewString(padding + text), nil
	}
	return types.NewString(text + padding), nil
}

func splitPart(_ *Call, arguments []datum) (datum, error) {
	rest, delimiter, position := arguments[0].Text(), arguments[1].Text(), int(arguments[2].Int())
	if position == 0 {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "field position must not be zero")
	}
	if delimiter == "" {
		// No text contains a zero byte, so there is one field.
		delimiter = "\x00"
	}
	if position < 0 {
		position += strings.Count(rest, delimiter) + 2
	}
	var part string
	for ; position > 0 && rest != ""; position-- {
		part, rest, _ = strings.Cut(rest, delimiter)
	}
	if position != 0 {
		part = ""
	}
	return types.NewString(part), nil
}

func replaceAll(call *Call, arguments []datum) (datum, error) {
	text, target, replacement := arguments[0].Text(), arguments[1].Text(), arguments[2].Text()
	if target == "" {
		return arguments[0], nil
	}
	if err := call.reserveResult(len(text) + strings.Count(text, target)*(len(replacement)-len(target))); err != nil {
		return types.Null, err
	}
	return types.NewString(strings.ReplaceAll(text, target, replacement)), nil
}

func translateCharacters(call *Call, arguments []datum) (datum, error) {
	findIndex, targets := getCharacterFinder(call, arguments[1].Text()), []rune(arguments[2].Text())
	return types.NewString(strings.Map(func(character rune) rune {
		switch index := findIndex(character); {
		case index < 0:
			return character
		case index < len(targets):
			return targets[index]
		default:
			return -1
		}
	}, arguments[0].Text())), nil
}

func concatenatePair(call *Call, arguments []datum) (_ datum, err error) {
	for i, argument := range arguments {
		source := call.Expr.Arguments[i].Type.WithoutModifier()
		if arguments[i], err = convertValue(call.Environment, source, call.Expr.Type, argument); err != nil {
			return types.Null, err
		}
	}
	if err := checkStringLength(len(arguments[0].Text()) + len(arguments[1].Text())); err != nil {
		return types.Null, err
	}
	return types.NewString(arguments[0].Text() + arguments[1].Text()), nil
}

// formatArgument returns the text output of arguments[index], which is not NULL.
func formatArgument(call *Call, arguments []datum, index int) string {
	return types.FormatText(call.Expr.Arguments[index].Type, arguments[index], call.Environment.getLocation())
}

// joinArguments joins the arguments from index first that are not NULL.
func joinArguments(call *Call, arguments []datum, first int, separator string) (datum, error) {
	if err := call.reserveResult(max(len(arguments)-first-1, 0) * len(separator)); err != nil {
		return types.Null, err
	}
	var parts []string
	for i := first; i < len(arguments); i++ {
		if !arguments[i].IsNull() {
			parts = append(parts, formatArgument(call, arguments, i))
		}
	}
	return types.NewString(strings.Join(parts, separator)), nil
}

func (r *registry) defineEncodings() {
	r.define("md5(text) text; md5(bytea) text", liftString(func(text string) string {
		digest := md5.Sum([]byte(text))
		return hex.EncodeToString(digest[:])
	}))
	for name, newHash := range map[string]func() hash.Hash{"sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New} {
		r.define(name+"(bytea) bytea", liftString(func(text string) string {
			digest := newHash()
			digest.Write([]byte(text))
			return string(digest.Sum(nil))
		}))
	}
	r.define("convert_to(text, name) bytea; convert_from(bytea, name) text", func(call *Call, arguments []datum) (datum, error) {
		if name := arguments[1].Text(); strings.ReplaceAll(toLower(name), "-", "") != "utf8" {
			return types.Null, sqlerror.Unsupported("the encoding %q in %s", name, call.Expr.Function.Name)
		}
		if text := arguments[0].Text(); !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
			return types.Null, sqlerror.New(sqlerror.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
		}
		return arguments[0], nil
	})
	r.define("to_hex(int4) text; to_hex(int8) text", func(call *Call, arguments []datum) (datum, error) {
		unusedBits := 64 - 8*call.Expr.Function.Arguments[0].Size()
		return types.NewString(strconv.FormatUint(uint64(arguments[0].Int())<<unusedBits>>unusedBits, 16)), nil
	})
	r.define("encode(bytea, text) text", encodeBytes)
	r.define("decode(text, text) bytea", decodeBytes)
	r.define("gen_random_uuid() uuid", func(*Call, []datum) (datum, error) {
		var uuid [16]byte
		_, err := rand.Read(uuid[:])
		// These bits mark version 4 and the variant of RFC 9562.
		uuid[6], uuid[8] = uuid[6]&0x0F|0x40, uuid[8]&0x3F|0x80
		return types.NewString(string(uuid[:])), err
	}, volatile)
}

func newEncodingNameError(name string) error {
	return sqlerror.New(sqlerror.InvalidParameterValue, "unrecognized encoding %q: use hex or base64", name)
}

func encodeBytes(_ *Call, arguments []datum) (datum, error) {
	const base64LineLength = 76
	data := []byte(arguments[0].Text())
	switch toLower(arguments[1].Text()) {
	case "hex":
		return types.NewString(hex.EncodeToString(data)), nil
	case "base64":
		var lines []byte
		for line := range slices.Chunk(data, base64LineLength/4*3) {
			if lines = base64.StdEncoding.AppendEncode(lines, line); len(line) == base64LineLength/4*3 {
				lines = append(lines, '\n')
			}
		}
		return types.NewString(string(lines)), nil
	}
	return types.Null, newEncodingNameError(arguments[1].Text())
}

func decodeBytes(_ *Call, arguments []datum) (datum, error) {
	switch toLower(arguments[1].Text()) {
	case "hex":
		return types.ParseText(types.Bytea, `\x`+arguments[0].Text(), nil)
	case "base64":
		data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(arguments[0].Text()), ""))
		if err != nil {
			return types.Null, sqlerror.Wrap(sqlerror.InvalidParameterValue, err)
		}
		return types.NewString(string(data)), nil
	}
	return types.Null, newEncodingNameError(arguments[1].Text())
}
