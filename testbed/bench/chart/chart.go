// Package chart draws panels of lines over one axis of seconds, as SVG.
package chart

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// A Point is a value at a time.
type Point struct{ Seconds, Value float64 }

// A Line is a named series of points.
type Line struct {
	Name   string
	Points []Point
}

// A Panel is up to three lines with one unit.
type Panel struct {
	Title string
	Lines []Line
}

// The layout, in pixels.
const (
	width, left, right = 760, 56, 24
	heading, footing   = 30, 34
	gap, plot          = 38, 96
	legendWidth        = 130
)

var colours = []string{"#0072b2", "#d55e00", "#009e73"}

type drawing struct{ strings.Builder }

// SVG draws the panels one below another, from 0 to so many seconds.
func SVG(title string, seconds float64, panels []Panel) string {
	var d drawing
	bottom := heading + len(panels)*(gap+plot)
	fmt.Fprintf(&d, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", width, bottom+footing)
	d.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	d.text(left, 20, `font-size="14" font-weight="bold"`, title)
	x := func(t float64) float64 { return left + t/seconds*(width-left-right) }
	for i, p := range panels {
		d.panel(p, float64(heading+(i+1)*(gap+plot)), x)
	}
	for t, step := 0.0, round(seconds/10); t <= seconds; t += step {
		d.text(x(t), float64(bottom+18), `text-anchor="middle"`, fmt.Sprintf("%.4g s", t))
	}
	d.WriteString("</svg>\n")
	return d.String()
}

func (d *drawing) panel(p Panel, base float64, x func(float64) float64) {
	most := 1.0
	for _, l := range p.Lines {
		for _, point := range l.Points {
			most = max(most, point.Value)
		}
	}
	y := func(v float64) float64 { return base - v/most*plot }
	d.text(left, base-plot-10, `font-weight="bold"`, p.Title)
	for v, step := 0.0, round(most/4); v <= most; v += step {
		fmt.Fprintf(d, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", left, y(v), width-right)
		d.text(left-6, y(v)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", v))
	}
	for i, l := range p.Lines {
		d.text(float64(width-right-(len(p.Lines)-1-i)*legendWidth), base-plot-10, `text-anchor="end" fill="`+colours[i]+`"`, l.Name)
		fmt.Fprintf(d, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colours[i])
		for _, point := range l.Points {
			fmt.Fprintf(d, "%.1f,%.1f ", x(point.Seconds), y(point.Value))
		}
		d.WriteString(`"/>` + "\n")
	}
}

func (d *drawing) text(x, y float64, style, text string) {
	fmt.Fprintf(d, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(text))
}

// round returns the least of 1, 2 and 5 times a power of ten that is not below v.
func round(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	for _, times := range []float64{1, 2, 5} {
		if times*power >= v {
			return times * power
		}
	}
	return 10 * power
}
